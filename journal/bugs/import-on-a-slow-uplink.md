# An import over a slow uplink never got a task in

Topic: Import

Found by a model testing the clients and `import`.

**How it showed.** 14,000 rows of 1 KB for 14 zones, over 2 Mbit/s. Every run exited with 5, added nothing and blamed the cluster. The same rows in one zone went in.

**Cause.** `Upload` started 32 MiB of batches at once, over many connections. They shared the link, so none had arrived when `--timeout` or the node's limit for one request ran out.

**Fix.** The window starts at 3 MiB. It grows by each batch that is answered within 5 s, and shrinks by each that is not, down to one batch (`SendWindow`). The message names the link among the causes.

**Cost.** A few round trips before the window is full. A zone that does not answer fills it sooner, so such a run may add nothing for the zones after it before it exits with 5. That took about 90,000 small rows of that zone before, and now takes 9,000.

**Test.** `SendWindowTest`.
