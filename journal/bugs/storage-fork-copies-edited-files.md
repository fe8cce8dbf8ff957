# Each fork copied the files that a small push had edited

State: fixed.

**Found by** the independent test of storage. Ten forks took a family of 20 MB to 220 MB.

**Cause.** A fork copies up to 64 KiB of its parent's unpacked objects. That limit left out the bases which the copy needs.

**Fix.** The bases count. Over the limit the parent packs those objects, and all forks link to that.

**Cost.** The parent holds those bases twice until its packs are merged, and they count in its size.

**Tests.** `TestForksShareTheFilesThatASmallPushHasEdited`.
