# Two seeds end with a move that cannot finish

State: not reproduced. Found by the simulator, and seen on no real process.

Seed 5550536 at `fd5f738` and seed 377266 at `7d63dd8` put back several disks of one group, one after another. In the end a majority of the members had new disk ids, so the refill could not finish without a reopening. No answer was wrong.

The likely cause is in the model. It counts a disk as sound again once that has recovered, though a peer that heard its lost writes may still call it old at a later start. That was read from one trace, and not shown. Nothing was changed.
