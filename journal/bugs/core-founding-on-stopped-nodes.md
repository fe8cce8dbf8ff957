# A restart during the founding closed every group

State: fixed. Found by the independent test of the core.

**How it showed.** Two nodes reported to `control found`, and were stopped before it made the map. They returned on their untouched folders as new members, so every group had lost its majority.

**Cause.** The disk id that a node reported was only in its memory.

**Fix.** The node saves the id in its state folder before it reports it. A later start takes it up on an empty folder, with the proof that any other id needs, so a machine that is put back to that time gains nothing.

**Cost.** Such a node waits until all its peers have started.

**Test.** `TestANodeThatIsStoppedDuringTheFoundingKeepsItsPlace`.
