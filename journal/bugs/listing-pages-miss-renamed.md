# A repository that is renamed between two pages of a listing can be in neither, or in both

State: open.

**Found** while fixing [the same within one page](record-listing-omits-renamed.md).

**How it shows.** List `acme/` one name at a time. After the page with `acme/b`, rename `acme/c` to `acme/a`. No page has that repository. A rename the other way lists one twice, with the same `generation`.

**Cause.** A listing is in the order of present names, and `next` is only a name. So a later page cannot tell which repositories have moved past it since the first.

**Fixes that were weighed.** Listing each repository at the place of its first name would keep it still, but programs rely on the order of names. A `next` that carries the time of the first page needs each rename's time in the repository's row, and clocks that agree.

**Until then.** One page holds up to 20,000 rows. For more, follow [the feed](../../docs/events.md#the-clusters-feed), which has every rename, from before the first page.

**Test.** `TestPagesListARepositoryThatIsRenamedBetweenThem` in `test/renames`, which is expected to fail.
