# A write beyond a quota never returns if the audit takes over 700 ms

Fixed. An independent tester found it.

- **How it showed:** after 300 nested directories were created and removed below a quota, `truncate` beyond it had no result in 40 s, with round trips of 4 ms.
- **Cause:** an audit made one round for each level that the tree had ever had. Only an audit that started after a request could refuse it, and each retry counted as a new request.
- **Fix:** a retry keeps the arrival index of the first attempt. An audit ends once two rounds find the same count of changes in every partition. That `truncate` now fails after 0.07 s on a busy machine.
- **Test:** `TestQuotaRefusesAfterAnAuditThatOutlastsARequest`, `TestAuditIsShortAfterADeepTreeIsRemoved`.
