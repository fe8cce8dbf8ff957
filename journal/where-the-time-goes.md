# Where a push's time goes, at full size

## The question

Earlier runs of the fleet gave a push's whole wait, and profiles of the processors. Neither says in which step a push waits, nor why the slowest are slow.
One machine cannot say: it starves 60 nodes at 200 pushes a second, and has no network. So this needs the brief's own size: 1,100 nodes, 1.8 million repositories, and 5,000 pushes and 25,000 reads a second.
