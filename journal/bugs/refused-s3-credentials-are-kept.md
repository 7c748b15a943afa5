# Refused credentials and a wrong clock were final

An independent tester found three cases. A token that had expired by the server's clock, 5 s before the node's, lost 3 of 50 files. After a rotation of the credentials file, a mount lost every write
until its restart. With a clock 20 minutes behind, `mount` and `gc` failed at their start.

Status 400 and 403 were final, the SDK reads a file once, and it uses the server's time only for the next request. After status 400, 401 or 403, a request now loads the configuration again, at most once
a second in a process, and is repeated twice. An upload goes on until the credentials are right. An expiry window was not added: tokens that are shorter than it would run `credential_process` for each request.

Tests: `TestRefusedCredentialsAreLoadedAgain`, `TestFirstRequestAdoptsTheClockOfTheServer`.
