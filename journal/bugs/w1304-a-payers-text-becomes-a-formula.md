# W1304: A payer's text becomes a formula

**How it showed.** The remittance `Invoice 7;=40+2;thanks` was computed by LibreOffice 7.4, in the export that is handed to the payee, if cells were split at semicolons. That is the default in much of Europe.

**Found by** replaying reports on other exports.

**Cause.** Only a text's first character was guarded. With another separator, the quotes around a text are in the middle of a cell, and mean nothing.

| Option | Verdict |
|---|---|
| A first line `sep=,` | Only Excel reads it, and every program that reads the header would break |
| An apostrophe before every `=`, `+`, `-` and `@` | Holds for a split at spaces too, which is nobody's default, but changes "Rent - May" and every address |
| **One after a semicolon, tab, bar or line break, if a formula would follow** | Built. Ordinary texts stay as they are, and a program can undo it |

**Cost.** A program that drops only a leading apostrophe sees one more in such a text.

**Test.** `DetailedExports.KeepUsersTextAsText`.
