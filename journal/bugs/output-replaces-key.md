# A command's output replaced a private key

**Found by** a model that wrote none of the code, by reading.

**How it showed.** `--draft` or `--proof` with the name of a key destroyed that key. A link or a pipe became a plain file.

**Cause.** The output was renamed over whatever had that name.

**Fix.** Files that an operator names are refused if they hold a private key or are not plain, and links are followed.

**Test.** `OutputFilesTest`, which failed before.

**Cost.** The folder that a link points into must be writable.
