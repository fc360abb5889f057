# Pipelines failed the simulator after a forced recovery

The simulator found this in 6 of 30,000 seeds, and in one earlier: a pipeline read an absent value after its own acknowledged write.

The checker was wrong. A slow client's pipeline stays open for up to 15 s, and the seed runs `shard recover` 5 to 8 s
after the loss of a majority. By the timing, the pipeline wrote before the loss and read after the
recovery, which may lose that write.

A key or edge of a pipeline that is open from the loss until the recovery starts may now revert once, to a value that it had before.
The seed then requires that a recovered shard holds it. With only this change, the reported seeds passed in three
runs each; six of the seven had failed in at least one of three runs before it.
