# The dashboard omitted limits and faults, and listed itself as a client

## Found by

An independent tester, a model.

## Symptom

A full inode quota showed as "None", a directory at 125% like one at 0%, a slow server as up, a client's limit nowhere, and 16 of 24 unavailable file systems as plain links.
The page of a directory with 2,500 subdirectories was the busiest client.

## Cause

The documents lacked the file system's quota and the slow state, and the pages ignored the rest. The page reads the usage of up to 2,000 directories in each poll, as root.

## Fix

Each is shown and marked. The reads of the dashboard and of `top` carry the gid that Linux reserves, `(gid_t) -1`, and the servers leave them out of the lists of clients and directories.
A flag in the request would have needed a cluster version, and reusing the usage for minutes would have shown old figures.

## Cost

Two more requests to the managers in each poll. The reads still count in the rates of partitions and servers, which do answer them. A program that states that gid hides its reads from those two lists, but not from limits or blocks.

## Test

`TestOverviewMarksFaultsAndKeepsItsTable`, `TestFileSystemPageMarksLimitsAndOpensAnyName`, `TestFileSystemReportIsCurrentAndOmitsItsOwnReads`.
