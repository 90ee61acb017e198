# Five real machines, with the new engine

## The question

Do the engine's and the failover's gains hold on real links and cold stores? [The earlier run](five-machines.md) saturated servers of four cores. With eight, a silent machine cost 182 ms in the median and 376 at worst, and a power cut 46 s.
The targets are now four cores, 120 and 250 ms, and 15 s.

One machine cannot answer this, for the reasons that the earlier run gives. Besides, when all its nodes start at once, they share their cores with the 40,000 devices that dial them.
The smallest cluster that can has five servers of four cores, and five load machines of eight.
