# A store that was short of processors stopped serving

**Found by:** A model, as an independent tester, whose run had no save acknowledged for 76 s.

**How it showed.** That run could not be replayed, so its cause is not proved. A like one: on one core beside eight busy loops, a cluster took 52 s to start, where 2.0.0 took 17 s.

**Cause.** Failures made work. A request that times out closes its connection, and each new one derived the credentials afresh, shook hands, and then shook hands with the guard too.
Every client asked an unchecked member's guard again after 50 ms. Meanwhile the guards gave each request 1 s, whatever had happened, and a client lengthened its deadline only within one call, so one with little patience never did.

**Fix.** Connections share one TLS context. A process's clients share what a guard says, and one at a time asks an unchecked member, less often if it is slow. A verdict from before a client's own connection is still never taken for sound.
The guards' deadlines grow while their requests fail, and a client's grows from call to call.

**Cost.** A client may learn up to 1 s later that a slow member is sound.

**Test.** `OtherEtcd.ThatIsSlowerThanAClientsPatienceIsGivenLongerFromCallToCall`, and `Verdicts.OneClientAtATimeAsksAnUncheckedMemberAndLessOftenIfItIsSlow`.
