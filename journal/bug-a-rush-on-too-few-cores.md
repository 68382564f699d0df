# A gateway with fewer cores than it counted took a rush

Found by a model, in a benchmark. Confined to one core after its start, it admitted 1,376 viewers, and 266 stalled.

**Cause.** Pressure was the busiest thread's, with its waiting capped at three times its running. Eight threads that fill one core each come to 0.5, so it never refused. The pace of newcomers was also that of the cores that it had at the start.

**Fix.** The share of all its present cores that is in use counts too, and the pace follows those cores. A quota of a control group is still seen only as waiting.

**Cost.** None.

**Test.** `ThreadsThatTogetherFillTheirOneCoreAreFull` in src/client/gateway/pressure_test.cpp. The rush itself has not been run again.
