# `control set` failed against a gateway of the release before

State: fixed.

**Found by** the independent check of the project's record. Every such command got `unknown field "groups"`.

**Cause.** The command sent the new field even when it was zero, and a gateway refuses what it does not know.

**Fix.** The field is left out unless it is set.

**Cost.** None.

**Test.** `TestAChangeOfControlsSettingsNamesNoNewerFieldThanItNeeds`.
