# A call on an inode number beyond every range times out

## Found by

A reading of the client, by a model.

## Symptom

It gives `ErrUnavailable` after 30 s instead of `ESTALE`.

## Cause

The tail redirects the request, and the client waits for a newer route. It cannot rule one out, since the managers cap the tail
without asking it.

## Open

No fix was tried. It needs a confirmation of the route by the managers after the redirect.

## Cost

None.

## Test

`TestKnownBugUnissuedInodeNumberTimesOut`.
