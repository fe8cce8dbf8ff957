# A small backup of a large repository, and what an import costs

The monorepo has 5.6 million objects in 1.2 GB, and 530,000 references. All figures are single runs on one node of a machine with a load of about 100.

## The backup

Git checks each new state, and for that it needs the earlier objects. So each run indexed every earlier bundle again.

| Option | Outcome |
|---|---|
| Check the new bundle against the cluster | Not built. The check exists because a replica may be wrong |
| Store each bundle's index in the backup | Not built. Pools, expiry, `erase` and earlier releases would each have to know a new kind of file |
| Keep the unbundled repository between runs | Not built. That is a copy which `erase` would miss |
| **Keep the index in the user's cache, by the pack's checksum** | **Taken.** It has no contents, and losing it costs only time. A container needs a volume |

| A backup of a few commits | Seconds | Processor seconds |
|---|---|---|
| With no index kept | 180 | 201 |
| With it | 20.3 | 21.9 |
| And with no sort of all values, no parse of headers that are not needed, and only branches as the ends of Git's walk | 13.7 | 11.9 |
| The same for 1.3 MB of new data, at a load of 78 | 10.2 | 11.1 |

What is left is two checksums and a copy of the first bundle, the listing of all references and its three parses, and 2.3 s in which Git marks the files of the commit that the new ones build on.
A thin bundle is indexed at each run, so the cost also follows all that was added since the chain began.

## The import

It took 733 s, with 1,470 processor seconds in the importer and 840 in the node, its indexes included. At a tenth of the size those were 26 and 26. Nothing here was changed.

For the last 30,000 commits, stock `git pack-objects` alone takes 34 processor seconds, which a plain `git push` pays too. The importer's search for odd objects adds 18, as Git reads every folder twice.
Git's cache of delta bases at 512 MB, and not 96, made those 26 and 14. That was not taken: an import runs up to five such processes for each of 16 repositories. `--window=0` saved nothing, and made the pack half as large again.

The index for landing is built for a large repository even when landing is off. That is now on purpose, as deletes of branches use it too.
