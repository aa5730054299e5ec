# What a copy costs the applications

## The question for separate machines

On one machine, senders, receivers and their logs share one disk and its cores. With a disk per server, how much do the lane, the page cache, the disk and the network
each add to the writes' and look-ups' p99 at 250 MB/s, and at what rate do a rebuild, growth and a copy over 70 ms run?
