# A gateway's death turned a check into a pass

State: fixed.

An outside tester found it, with `hooks-dead-gateway-blinds-running-scripts.sh`. `git log -p | grep -q SECRET` found nothing, as Git could not fetch the files.

**Cause.** The script ran in a shallow and partial clone that was made for the push. It fetched what it lacked from one gateway.

**Fix.** Scripts run in [whole mirrors](../hook-mirrors.md), and Git fetches nothing. The like fault there is a file that goes while a script reads, so the server checks the mirror's files after each run.

**Test.** `TestAMirrorThatIsDamagedUnderAScriptPassesNothingAndFinishesNothing`.
