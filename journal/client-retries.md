# When a producer resends its window

## Problem

A seeded client test filled a 30 GB heap instead of ending. Within 2 s of virtual time, two servers had each received
300,000 copies of a few writes.

The router moves its guess of the leader on every `NOT_LEADER`, and the pipeline resent its whole window whenever the
guess differed from the server it had used. Refusals of superseded attempts kept moving the guess, and each move
superseded the current attempts before their own refusals arrived. Only a current attempt's refusal starts the backoff,
so it never started, and every refusal produced a window of new requests.

## Decision

A window in flight moves only on a push (a new term or role record) or when its server is silent or disconnected. A hint
takes effect after the window's own refusal, which passes through the backoff. Ignoring the hints of superseded attempts
was considered and not built: reads and other producers move the same guess.

## What failed

Three scripted scenarios with a leaderless partition did not reproduce the loop, because the first current refusal
started the backoff in each. `ClientPropertyTest` finds it in 15 of 4,500 runs without the rule and in none with it;
its scheduler now fails a run after a million events.
