# Damage just after a large pack's check fails fetches for a while

State: open. It is what is left of [the unchecked large packs](bug-storage-k9-large-pack-fetch.md), and is known by reading.

A pack that has passed its checksum is trusted for a second for each 32 MB. Damage in that time reaches the client, whose Git refuses it, so no answer is wrong.
A check at every use would make each large fetch read the whole repository, and would still leave the time between the check and Git's read.
Git checks an entry's CRC only when it writes a pack to a file, which it cannot do for a thin one. Checking Git's output would be a real fix. That was not tried.

Test: `TestDamageJustAfterAPacksCheckIsFoundByTheNextFetch`, expected to fail.
