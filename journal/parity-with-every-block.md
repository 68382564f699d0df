# Parity with every block, against repair on request

**Problem.** At 1% loss nearly every block of a private stream costs an ask and an answer. Six parity packets with each block, stored at ingest or made once by the node, would end most of them.

`bench/parity/stored_parity` runs both ways over the product's code and line model, on cold blocks of 360 KB:

| Loss | Asks a block: on request; with six | More sent | The box's mending, µs a block |
|---|---|---|---|
| 0.01% | 0.03; 0.00 | 0.0%; 2.3% | 0 |
| 0.1% | 0.23; 0.00 | 0.1%; 2.3% | 3 |
| 1% | 0.95; 0.10 | 1.0%; 2.3% | 19 |
| 1%, in bursts of 8 | 0.34; 0.16 | 1.0%; 2.8% | 8 |

To bound the gain we ran 2,000 viewers on lines that lose only 0.04%, which cut the asks by 88%, as six packets would. The node took 450 µs a viewer-second against 530, and its head 92 against 114.
That is one run each on a busy machine, and the dearer one admitted a quarter fewer, so 15% is the most that it can give.

**Made once by the node** it loses outright. Making it takes 92 µs a block, which is 190 for each viewer-second that comes from upstream.

**Stored at ingest** it costs the node nothing to make. We did not build that, so its gain is only the bound above. It takes 2.3% of every disk, drive, buffer and link, whatever the lines lose,
and those are what an operator buys. It needs a new version of assets, and a node must mend or fetch again the parity that the core loses. On lines that lose a tenth as much, or lose in bursts, it saves a quarter as many asks or fewer.

**Choice.** Repair on request stays. Stored parity would be worth building if the head's time for asks became what limits a node.
