# The HTTP listener had no body timeout or connection limit

## Found by

An independent reviewer of the transport, a model.

## Symptom

A client without a certificate announced one byte of body and kept its connection for good. Enough of those use up the
daemon's descriptors.

## Cause

Only the header and the idle time had timeouts. Neither the body, nor an unread response, nor the number of connections was bounded.

## Fix

A request has 10 s and its response 60 s. The 129th connection closes the one with the oldest request. Refusing the new one
instead would let 128 idle connections fail every health check.

## Cost

128 new connections during a CPU profile end that profile.

## Test

`TestIncompleteRequestBodyTimesOut`, `TestConnectionLimitClosesTheOldest`.
