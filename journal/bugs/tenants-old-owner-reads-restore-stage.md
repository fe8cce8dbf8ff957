# The old owner cloned a transferred repository while it was restored

State: fixed.

An outside tester found it, with `tenants-old-owner-reads-restore-stage.sh`. A stage took its owner from its repository's row. After a purge there is none, so rights went by the stored name, which is the old owner's.

A stage now records for whom it was opened, and is only for the admins of both that name and the present one. One that is opened by its stored name is the operator's.
Two siblings went with it. The old owner could make a repository of the operator's stage, and could put a stage of its own in that one's place, which the restore then filled.

The record is part of the text in `Meta.stage`, which 0.8.0 stores and never parses, so it needs no new level.

**Cost.** A request at a stage's address makes one more quorum read. A stage that 0.8.0 left has no owner, for the two days that it lasts.

`TestTheOperatorsStageIsNotForTheOwnerOfItsStoredName` shows it.
