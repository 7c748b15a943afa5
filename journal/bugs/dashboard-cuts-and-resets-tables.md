# The dashboard cut numbers and names, and reset its tables

## Found by

An independent tester, a model.

## Symptom

At 1,366 px, 510 showed as "51". Each poll reset the scroll position, the selection and the focus. At 390 px a name was "b…". The link of a name that is not UTF-8 did not open.

## Cause

Nothing could wrap, each poll replaced every element, and JSON replaces bytes that are not UTF-8.

## Fix

Ranges, followers and summaries wrap. A poll changes only the nodes that differ. Paths stay percent-encoded from the manager to the link and back.

## Cost

None measured.

## Test

`TestOverviewMarksFaultsAndKeepsItsTable`, `TestFileSystemPageMarksLimitsAndOpensAnyName`, `TestDashboardInABrowserOverTLS`.
