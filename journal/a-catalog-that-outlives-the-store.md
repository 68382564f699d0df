# A catalog that outlives the store

Four faults had one cause: a node took the store's silence about a title for an order to forget it, and kept nothing itself. A restore blanked
every viewer (142 s for 2.2 million viewings), brought purged films back, and lost the keys of newer ones. After a power cut, one member that
stayed off kept every screen blank.

Now a purge leaves a mark, and only the mark erases. Each node keeps what it knows on disk. A title only moves from on view to retired to purged,
so copies of different ages merge without clocks: the furthest state wins. Un-retiring will need a counter in the title.

| Option | Why not, or why |
|---|---|
| Restore titles first, to shorten the blank | Viewers would open films before their places were back, and save over them |
| Nodes write their titles back by themselves | The same, and `restore` could not say what had changed |
| `restore` fetches them from the administration port | Sends the films' keys over a second channel |
| **Nodes offer them in the store, and `restore` takes the offers up** | Chosen. It also gives a restore with no backup, and one for nodes that start late |

**What keeping the titles broke.** With the catalog kept, boxes go on saving into the emptied store. Their first save is fenced, they recall, and that would
create a fresh viewing, which the restore would then not overwrite: bookmarks lost. Holding saves back at the node leaves a gap until it notices the new
store. So the transaction that creates a viewing has a second condition, that its title is in the store. Titles come last, so the order is atomic.
The same condition, on a leased key, keeps a crowd's last saves from outliving its clean-up.

A node tries the store for 2 s before it uses its file, or after every restart it would briefly deny the newest titles.
