# G132: Files that were saved on Windows, or mailed, are refused with misleading words

**How it showed.** A receipt or a motion that mail had wrapped, or that began with an empty line or a byte order mark, was "not a receipt" or "not a motion". Plans, token files and traces failed on the mark too.

**Cause.** Each reader turned bytes into text in its own way.

**Fix.** `load_text` drops the mark, and `digits_after` ignores spacing. UTF-16 is refused with advice. So is a letter with a receipt somewhere in it: a reader that searched would pick one of two, and the person might be looking at the other.

**Tests.** `test_saved_text.py`, and `clients/typescript/test/receipt.test.js`.

**Cost.** None.
