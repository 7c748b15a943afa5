# A call that the mount cannot read gives `ESTALE` if its name is replaced twice

## Found by

A developer, a model.

## Symptom

`chmod` from outside the mount's PID namespace fails while other clients keep renaming files onto its path. It has no effect.

## Cause

The kernel repeats a path once after `ESTALE`. After that the mount resolves the name itself, but only if the system call has a path.

## Open

`truncate` of a path sends the same requests as `open` with `O_PATH` and a later `truncate` through `/proc/self/fd`. The first must reach the replacement, and the second must not.
An earlier version guessed from the time, and [emptied the wrong file](pid-namespace-mixes-calls.md). Answering only reads from the last lookup could give a descriptor a former size
in place of the error. A [file that has just moved](invisible-rename-is-skipped.md) can give `ESTALE` for the same reason.

## Cost

None.

## Test

`TestKnownBugInvisibleCallOnReplacedNameIsStale`.

## Outcome

Still open. c6f58a9e made its test an ordinary one that accepted this behaviour. It is an expected failure again: `TestKnownBugInvisibleCallOnReplacedNameIsStale`.
