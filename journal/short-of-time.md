# What a node that is short of time gives up

## The problem

An overloaded node or server stayed down after the cause had gone. [The bug's page](bug-overload-feeds-itself.md) has the loops. Four rounds of tuning had not cured them, and "short of time" had nine forms, each with its own thresholds.

## The rule

**A node that is short of time begins nothing that it cannot finish, and sends nothing that cannot be shown.** `capacity::Governor` decides, for access nodes and servers alike, and replaces four of the nine forms. A node that is not short of time sends exactly as before.

## What each step gains alone

A model tried the first five as switches in a patched 4.0.0, on five cores. Those are **run**, and most cells are one or two runs. The product's own steps were not run one by one.

| Step | Case | Without | With it alone |
|---|---|---|---|
| Controls begin one at a time | A storm on a full node: frames in gaps | 24,000 to 191,000 | 700; 12,000 |
| A start that is asked for again keeps its ride | The same | The same | 16,000; 57,000 |
| Groups go first | A slow node with a crowd: frames shown | 7 to 8% | 41%; 78% |
| The other flows go in a fixed order | A slow node with no crowd | 21% | 70% |
| A server drops stale backlogs | Servers after a slow spell | 7 to 8% | 89%, and 100% once nodes excuse late servers |
| Servers have a door | **Simulated**: a ramp on one slow server | 174 viewers, 398 frames in gaps | 135 viewers, none |
| Shedding, with no second copies and a skip to a lead, beside all of the above | **Simulated**: a lone node at 30% of its speed, frames shown | 17% (14% on 4.0.0) | 34% |

## What failed

| Tried | What came of it |
|---|---|
| The first six steps, with no shedding | A node beside eight busy loops still showed 7%. Its reader had too little time as well, so the crowd's feed was lost with all the others. Only fewer feeds help that |
| Shedding with no floor, and the old quick recovery | It shed all but six feeds, took all back at once, and fell again: 21%. With a floor, a slow return and no copies beside a group, it showed 60% |
| Shedding a hundredth at each beat | A very late node has few beats. It took 15 s, by when the crowd's boxes had given up: 11% beside 14 loops. It now sheds by the clock |
| A backlog is stale after 4 s | An access node gives up one missing block at just that age, so the rule never applied there |

We had believed that [private copies](when-the-cores-are-full.md) were the cause. Taking them away gained nothing alone. They matter only once the rest of the load is shed.
