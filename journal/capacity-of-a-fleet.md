# Does capacity grow with machines?

## The question

One machine shares its processors and its loopback among all nodes, so it cannot say what gives out first when each node has a machine, nor whether four times the machines take four times the pushes.
The target is 25,000 pushes a second over 300,000 repositories, with none failed and a p99 under 250 ms, at 0.8 of linear growth. The aim is 50,000. The smallest clusters that can say are one of 9 nodes and one of 36.
