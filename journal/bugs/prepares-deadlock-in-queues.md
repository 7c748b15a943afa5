# Contending renames deadlocked on a healthy cluster

Found by an independent tester. 700 callers that exchanged six directories in three partitions got 16 exchanges per second, and a third of the calls timed out.

## Cause

A younger prepare waited behind an older claim, while its transaction held intents and its coordinator's turn. The older one needed those.

## Fix

Such a prepare is refused at once, and the mutation waits between attempts, where it holds nothing. See [the design](../transaction-progress.md).

## Test

`TestHundredsOfContendingExchangesDoNotDeadlock`.
