# Where the time goes

## The question

On one machine, five nodes and their load share cores and a disk, so it cannot say what a server of its own would wait for.
At Harlow's size, on five machines: how far are loading, the daily peak and saturation from the hardware's limit, and what do the servers do meanwhile?
The smallest cluster that answers has five servers and five load machines, of eight cores each.
