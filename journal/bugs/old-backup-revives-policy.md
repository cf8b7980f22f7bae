# A restored data folder revived voided entries

**Found by** a model that wrote none of the code, testing the policy and the allowlist.

**How it showed.** A node that started cut off enforced a deny and an allow that had been removed long before.

**Cause.** The folder's copy was merged in. A floor had dropped the removals, so the entries were held over as newly voided.

**Fix.** If the record beside the key is there, voided changes in the copy are left out.

**Test.** `KeyReplacementTest`, and its case.

**Cost.** None.
