# A wrong size in a large pack hid a rename from a blame

State: fixed.

**Found by** reading, as what [an earlier fix](valid-looking-damage-misleads-git.md) left, and then shown in a store.

**How it showed.** One bit of a file's size was flipped, in a pack of over 4 MiB. A blame across that file's rename was answered with no error
if Git took a lesser match instead, if the rename was in a merge, or if a second pack had a sound copy.

**Cause.** Git passes over a pair of files whose sizes are far apart, and its trace lists neither. The node checked such files only at the commits that a blame names, and only in the first pack that had them.

**Fix.** The node walks the file's history again, down to the oldest commit that the blame names, and gathers the candidates wherever a parent lacks the path.
It learns a former name from a blame of that one commit. Once Git has ended, each copy of them in Git's packs is checked against its CRC.
Patches and merges now check theirs in the same way, where they did so before Git ran. A merge with several bases hashes all the packs, as only Git knows the trees that it compares.

**Not taken.** To follow every deleted file as a possible former name would walk thousands of paths after a folder was moved.

**Cost.** A blame also costs a log of its path, and one run of Git for each rename. Beyond 32 renames or 100,000 candidates it hashes all the packs.
Of 250 blames of this project's own files on real processes, 69 needed one more run of Git, and 7 two.

**Test.** `TestAWrongSizeHidesNoRename`.
