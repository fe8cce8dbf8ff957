# A repository expired just after an upload of a file that it had

State: fixed.

**Found by** an outside tester, with `tenants-upload-does-not-keep-repository`. The next upload got 404.

**Cause.** No row changed, so there was no entry for the replicas to time.

**Fix.** In a repository that expires, such an upload changes a row. So does a batch that tells the client to skip a file.

**Cost.** One write, only in those repositories.

**Test.** `TestAnUploadOfAFileThatIsThereStartsTheTimeToExpiryAgain`.
