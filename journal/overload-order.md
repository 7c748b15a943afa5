# Order by age instead of shedding

Every attempt states the age of its call and its timeout, and every queue is ordered by that age. A server that falls behind moves its backlog from the sockets into
the scheduler, and tells the waiting clients that it is alive.
