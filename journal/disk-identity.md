# Disk identity: an untrusted disk keeps its data and loses its votes

## The problem

Raft is safe only if a member never forgets. Release 0.1.0 compared a disk with one record in the role store and with
what the peers in its cluster remembered, and set aside a disk that differed. Three experiments broke that:

- A disk was copied while the role store had no quorum, and restored while the only peer that knew better was down. It
  voted, and 738 acknowledged writes were lost, although the Standby had them.
- Two servers started once on empty directories. The record then named the empty disks, so the intact ones were set
  aside on their return, and no partition had a quorum.
- A second process under a server's name overwrote the record, and the original halted.

In the last two, one write by a process that no group had admitted decided which data was valid.

## Options

| option | result |
| --- | --- |
| Set aside whatever differs from the record (0.1.0) | An accident on two servers is permanent. |
| Refuse to start on an empty disk | Not built. Every replaced disk would need an operator, and an old copy would still pass. |
| Give an untrusted disk new member ids, and leave the rest to Raft's membership changes | Chosen. The old ids stay voters until a quorum replaces them, so an intact disk that returns just votes again. |

A sequence alone does not identify an old copy, because the copy soon passes the number that a witness remembers. So the
disk lists its last 8 runs with the sequence at which each began, and a witness that returns late can still object.

## What failed

- The first version treated a damaged last batch as an old disk whenever a witness had seen its sequence. One flipped bit
  on each of two servers then cost every quorum for good. 200 seeds of `BIT_FLIP` missed it, because they damage one last
  batch of a cluster at a time; a review found it. The dropped batch now counts toward the sequence, and
  [damage repair](damage-repair.md) recovers it.

## Evidence

[Mutation checks](mutation-checks.md#wrong-and-damaged-disks) has the seeds that fail without each rule. In the
simulator, a restored copy that no reachable witness can recognize is erased before it votes, so the `DISK` seeds say
nothing about that case.
