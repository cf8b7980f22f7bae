# A proof with another line ending is refused

**Found by** a model that wrote none of the code, using the package.

**How it showed.** A proof that was saved with CRLF, or without its last line break, failed with no reason that helped.

**Cause.** The signature covers the bytes.

**Fix.** The refusal names the line ending. It stays a refusal, since `verify` promises to fail if any byte has changed. The other messages of this row are in [errors-quote-the-parser](errors-quote-the-parser.md).

**Test.** `WhyTest`.

**Cost.** None.
