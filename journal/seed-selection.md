# Which pair a new client's seeds mean

A client took the pair of the first seed that answered. With one stale address among seven seeds and no TLS, it wrote to another deployment without a message.

| option | result |
| --- | --- |
| Require the pair's name | It breaks every client, and two pairs may have one name. It is now an optional setting. |
| Wait for all seeds, and fail on a disagreement | A dead site would delay each start by a timeout, and one stale address would stop every new client. |
| A majority of answers | It fails exactly when one of two sites is down. |
| A majority in which a seed also votes for a pair that lists it as a server | Chosen. With registered addresses as seeds, the first answer decides, as before. |

Seeds that are aliases need answers, and wait at most 1 s for them. One or two seeds, of which only a stale one answers, cannot be told from a correct list without `pair`.
