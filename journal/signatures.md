# One rule for which signatures are valid

*Status: stands. Subject: gossip.*

**The problem.** Verifying is a node's largest cost, so we want a native library (Amazon Corretto
Crypto Provider, ACCP), and a pure Java one (BouncyCastle) where that does not load. They disagree on
crafted signatures. A liar could then seal a page that half the mesh counts and half refuses.

**How we knew.** `Ed25519Test` crafts signatures with its own curve arithmetic. With our extra check
taken out of each engine, `anRWithAPartOfSmallOrderIsRefused` fails for both. BouncyCastle multiplies
by the cofactor, so it accepts an R with a part of small order. ACCP accepts the neutral point as R.

| option | an honest signature costs | a forged one costs |
|---|---|---|
| BouncyCastle everywhere | the slow library | the slow library |
| ask BouncyCastle whenever ACCP refuses | ACCP | both, so a liar multiplies its victim's work |
| **demand prime order of the key and of R** | ACCP; on the fallback, one more multiplication | no more than that |

The options were compared by reasoning, and not timed. We took the third. A key is checked once, and
cached with its parsed form. Given such a key, ACCP's equation already forces R into the subgroup, so
the fast path only compares R with the neutral point. No honest signer makes what is refused.

    scripts/mvn -pl node -am test -Dtest=Ed25519Test -Dsurefire.failIfNoSpecifiedTests=false

TLS gets ACCP's Ed25519 through a provider that offers that one algorithm, so that hashes and ciphers
stay with the JDK.
