# Two concurrent restores of one trash entry both succeeded

## Found by

An independent tester, a model.

## Symptom

Two clients restored one entry under different names. If the inode was in another partition, both succeeded in about half of the rounds, and the file had two links.

## Cause

A transaction recorded no check of the entry, which was taken for immutable. The second plan read the entry before the first decision and the inode after it, and made a hard link.

## Fix

From cluster version 4 a decision is outdated if its entry is marked as restored.

## Test

`TestTrashEntryIsRestoredOnce`.
