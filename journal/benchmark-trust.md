# Three faults of the benchmarks

## No emulation of the target cluster

The figures for 24 machines came from a study with a patched server. `benchmarks/run_emulation.py` needs
no patch: a preloaded library slows the clocks, delays syncs, and makes a reactor wait out its CPU time
before each call that shows its work to others. It therefore runs old builds too. It gives `36f6e7a` an
add p50 / p99 of 15.9 / 20.7 ms, where the study had 16.6 / 21.5 without CPU time and 18.2 / 23.3 with it.
The study's reactors had other link counts, which depend on random node IDs in that version.

The kernel's TCP timers cannot be slowed. The script turns off congestion pacing and early
retransmission in its namespaces, and the library scales the kernel's minimum round trip.

## The rate search

Its first step, right after the load, failed in 11 of 12 runs, and a failed rate was a permanent bound.
A fixed pause before the search would have to suit every store and size. Instead a failure is provisional:
one that preceded the first pass is repeated at once, and the search ends only at a failure that followed
its highest pass. That costs up to two more steps. The confirmation is unchanged.

## False wrong answers of several clients

Each client derived the run's first counters from all clients' records. If a client of the previous run
released its reservation between two of those reads, the later reader started lower and reported the
others' edges as never added: 1,461 of them in one run on 24 machines.

Never releasing would also agree, but spends the safety margin of every run, which exhausts a small graph
in two. Now client 0 alone reads the records, and the others wait for its result.

## An overloaded load

With unslowed clocks, 24 nodes of 8 reactors on six CPUs loaded a steady 18,000 edges a second, twice. With a
slowdown of 2 or 3 they load ten times as many in real time. The loader probably shrinks its batches after
early failures and never recovers; that was not confirmed.
