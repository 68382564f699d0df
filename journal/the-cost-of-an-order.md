# The cost of an order

**Problem.** With a day's 3,500 recorded orders, one more took 35 to 76 s, and idle recorders took 2.4 cores. A week of 100 channels leaves 25,000, and a week's guide orders as many again.
Reading the code showed four costs, each in proportion to all orders.

| Who | Did | Now |
|---|---|---|
| A recorder | Read and merged every order twice a second | It reads those that a watch names, and those that it is at work on |
| A recorder | Asked the catalog, every 5 s and over new connections, whether each finished order's live edition had gone | The order notes that once, and `next_expiry` says when to look again |
| A command | Read the finished orders, only to pass them over | They lie under another prefix |
| A command | Gave up if any order changed while it read | Only another command's order makes it read again |

## How a recorder hears of a change

| Option | Verdict |
|---|---|
| Ask etcd for keys above a revision | It filters after it has read every value, so the cost only moves to group 0, once for each recorder |
| A mirror that a watch keeps, as for the catalog | A watch is one member's word, and an order's absence erases a spool |
| A marker key for each 256th of the orders, which every write touches | It needs no watch. But on the hour every channel writes, so each recorder would read nearly all |
| **A watch that gives only ids** | Chosen. Each order is still read with two members' word, and all are read every 10 minutes, and whenever the store's name changes |

The price: if the watched member hangs, a new order is seen up to 3 s late, where it was half a second. Orders that are being recorded are still read in every round, so an extension or a stop is not.

## Where a finished order lies

An index of open orders would have needed a migration, and a place in backups. A second key under the same prefix needs neither: backups copy the prefix, and an order that is found under the wrong key is amended, which moves it.
A restore can leave an order under both. Every reading merges the two, which [is always safe](an-order-never-goes-back.md).

We first meant to keep the condition "no order has changed since I read" for a new order. With 100 channels on the air some order changes every second, so a command might never get through. Now each new order rewrites one key, and compares that.

## Distant programmes

A recorder that is away for 3 s loses its waiting orders to the others, for good. With a week's guide, one restart would have rewritten thousands of orders and left that recorder idle for days.
So a programme is nobody's concern until an hour before it begins. Single orders are as they were, since their operator should hear at once of a feed that nobody can take.

## Figures

Run once, by `bench/channels/run`, with the whole cluster on four cores of a busy machine. There were 25,000 finished orders, their titles, and 100 channels with no feed.

| | 3,500 waiting | 24,500 waiting | Target |
|---|---|---|---|
| One more order | 0.42 to 0.58 s | 1.4 to 1.7 s | 1 s, with 3,500 |
| An idle recorder | 0.048 of a core | 0.072 | 0.1 |
| Loading the guide; again | 2.2 s; 1.3 s | 8.2 s; 3.7 s | A minute, for a week |
| `kvod capture list` | 3.8 s | 5.4 s | |

The four cures were not measured apart. A new order still reads all that wait, to find a free recorder and a free name.
