# `fs delete` deleted another file system than its prompt described

## Found by

An independent tester of the CLI, a model.

## Symptom

While the prompt waited, another operator deleted and restored the file system. Confirming then deleted the restored one.

## Cause

The prompt described an id, and the request named only a name.

## Fix

The command reads the id again after the confirmation, and refuses another one. The request itself still names only the name, so a
replacement that completes during that one request is deleted. Closing that needs the id in the managers' log, which was not attempted.

## Cost

One more read.

## Test

`TestFsDeleteRefusesReplacement`
