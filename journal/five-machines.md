# Five real machines, with a deep backlog

## The question

On one machine with ten million tasks, a silent server costs 73 ms in the median and 149 at worst. That run cannot show four things:

- Its links are loopback, so the limit that a follower learns from a link's silences has never met a real network.
- A frozen process is not a silent machine, since its kernel still takes data.
- Five stores of 200 million tasks do not fit on its disk, and its page cache holds all that does fit.
- Its nodes borrow each other's idle cores, so it cannot say whether four cores and 16 GiB are enough.

The smallest cluster that answers these has five servers of four cores, and five load machines of eight. It first runs with 10,000 tasks,
and then with as many of the 200 million as its disks hold. The busiest sequencer is cut off twenty times, and then all five lose power.
