# The promotion's commit at full size

**Problem.** The commit took 87 to 105 ms with 80 servers and 80 ms with six, for a round trip of 70. The members had never been profiled.

**Cause.** Each server has one recursive watch, because the documents of loads and loss reports are siblings of all others. Each also writes its own record every second. So a member sent
about 3,200 notifications a second that nobody used. It used 0.72 cores, and over half of its samples were in these notifications. The promotion changes two documents, and its response queued behind 80 more.

| option | verdict |
| --- | --- |
| Another parent node for the servers' records | It changes the stored layout, for every release that reads it. |
| One watch per document | The documents of loads have no fixed names, and a watch on the root's children lists all of them for each change. |
| **The member omits the notifications** for `servers/*` and `history/*` | Chosen: `FilteringWatchManager`. An external ZooKeeper still sends them, and nothing depends on their absence. |

## Result

Full size, one run each, on different machines. The second had less steal.

| | `bda825a6` | `e86c30f2` |
| --- | --- | --- |
| the median member: cores; packets a second | 0.72; 5,860 | 0.34; 970 |
| the report's commit, median, ms | 87.5 | 83 |

Five of the 16 commits still took 97 to 122 ms. Their cause was not found.

## Left as it is

| part | cost | why |
| --- | --- | --- |
| Encoding and compressing 1,024 watermarks | 4 to 6 ms, from 11 samples | Without them in the promotion, a controller's death would leave a report without watermarks. |
| The drain notices, several per server, in JSON | about 10 ms of each controller, spread over the drain | One notice per server would save 1 to 2 ms of the pause, by estimate, and delay it when a leadership moves. |
| Two fsyncs per transaction: the log, and the manifest | about 2 ms | The manifest is what detects a truncated log. |
| The servers' records during the pause | under 1 ms, calculated | A late record would widen the time in which a disk image passes for intact. |
| Which member leads | none | With the [early commit](early-commit.md), it is one round trip wherever the leader is. |
| A read after each notification | none | The committing server's own message arrives first: the target's 40 servers had the record within 3 ms of their median, apart from one or two. |
