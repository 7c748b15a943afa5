# Spending idle time on shorter waits

## Problem

Three servers on 8 cores missed the latency limits while a third of their CPU time was idle. In a trace of every request, the sync was 7% of a write's time.
Most of the rest was waiting for the start or the end of a cycle of the [event loop](event-loop.md).

## Decision

`Policy.IsLowLatency` shortens those waits while the workers are idle for a quarter of their time, and a poll has two requests for each peer.
