# A manager that could not catch up blocked every later one

A tester, a model, found it by reading. The leader tried to promote the first learner in each pass, and never reached the later records. So beside a new manager without space for its
snapshot, no other could join or replace an erased one. The leader now skips a learner that is behind. Test: `TestLearnerThatCannotCatchUpDoesNotBlockALaterManager`.
