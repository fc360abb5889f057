# Some of many pipelines starved until their writes expired

An independent test kept 5,000 adds outstanding on each of 16 connections, and 3 to 8% got `UNAVAILABLE`.

Once a reactor had 4,096 requests in progress, a connection could start only 32. The first four connections had 1,024
each, and refilled whatever they released. The others were 32 times slower, and their writes really took 5 s.
Between 4,096 and 5,120 requests, each pipeline may now fill an equal share of 4,096.

The first version gave shares up to 8,192. An independent test showed that 16 pipelines to an unreachable shard then
reached that limit, at which every other connection runs one command at a time.

On three CPUs, that test had 25% refusals and latencies of 4.9 s in one run before the change, and no refusal and
2.1 s in two runs after it. `WriteExpiryTest.GivesLaterPipelinesAnEqualShareOfTheWindows` fails without it.
The limit of a reactor is unchanged. Other workloads were not measured.
