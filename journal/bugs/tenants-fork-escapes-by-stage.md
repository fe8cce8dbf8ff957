# A fork's admin read the parent's hidden commits through its stage

State: fixed.

An outside tester found it, with `tenants-fork-escapes-by-stage.sh`. A fork's stage links the parent's packs. One that was opened during the fork's purge outlasted it, and `replace` made a plain repository of it, which nothing confines.

To close the race would not have been enough, as a stage also outlasts the end of a deleted fork's history. So a stage records the storage id whose packs it links, and replaces no other.

**Cost.** An import or a restore whose stage was opened by a gateway of 0.8.0 and is put in place by a later one gets 412, and must be run again.

`TestAStageReplacesOnlyTheStorageWhosePacksItLinks` shows it.
