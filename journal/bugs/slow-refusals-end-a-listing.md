# Slow refusals ended the listing of an intact directory

Found by `rangefs bench` at three times the capacity: two of 38,000 frames failed with "the name was renamed or replaced after each lookup", although nothing was renamed.

A call by path is refused up to three times while the partition starts to watch its name. The repetitions shared one timeout, and under overload a lookup and a read took 20 s together.
Those first refusals now end no call. Each request still has its own timeout.

Test: `TestSlowRefusalsOfAnIntactNameAreNoTimeout`.
