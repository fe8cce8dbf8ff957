# Reading packs by system calls, or mapping them

## The problem

`6df6f7f` mapped every pack of every loaded repository, until the collector found it unused. Loading a repository cost as much as it had packs,
and a busy node ended at `vm.max_map_count`. A fault on a mapped page also blocks a thread that Go believes to be running, so on a hung disk it
could stop the whole process. The reader therefore had to read pages in by a system call before it touched them.

## Options

- **Mapped,** with the code in `experiments/mapped-packs`. A bounded table of mappings would have cured the limit, but not the faults.
- **Read** with `pread`, through one bounded table of open files. An index is searched by interpolation, 64 ids to a read.

`experiments/mapped-packs/compare_test.go` gives both the same jobs on a 496 MB pack of Git's own history, with no cache of objects
and with the file in the kernel's cache. These are two runs of each, at the same time, on a busy machine.

| Job | Mapped | Read |
|---|---|---|
| Open, miss five times, read a commit, close | 359, 797 µs | 54, 77 µs |
| Read a commit at random | 19, 15 µs | 27, 17 µs |
| Read any object at random | 204, 271 µs | 218, 187 µs |
| Look for an object that is not there | 2.1, 2.5 µs | 1.4, 1.4 µs |

## Choice

Read. The first row is what a push to a cold repository does, and it is several times cheaper. The others differ by about as much as two runs do.
We expected reading to lose clearly on warm data. It does not, because inflating costs far more than the system calls.

The table was not built for the mapped side, so that side was not measured at its best on repositories that are opened again soon.
