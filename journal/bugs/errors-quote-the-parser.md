# errors-quote-the-parser

**Found by** a model that wrote none of the code, using the package.

**How it showed.** Errors for JSON that is cut off or too deep named the parser's classes and options.

**Cause.** Its message was passed on.

**Fix.** `SyntaxProblem` words the common cases, and cuts the advice off the rest, for files and requests alike.

**Test.** `SyntaxProblemTest`

**Cost.** None.
