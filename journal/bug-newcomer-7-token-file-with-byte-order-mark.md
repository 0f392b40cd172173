# The Python client refused a token file with a byte order mark

**Found by** a model-run tester. The gateway accepted the file, and the client's error named neither the file nor the mark.

**Cause.** `from_token_file` used the locale's encoding, and `strip` keeps U+FEFF.

**Fix.** It reads UTF-8 with an optional mark, like the gateway. Its errors name the file, and UTF-16 if that is the cause.

**Test.** `test_reads_a_token_file_with_a_byte_order_mark_and_names_an_invalid_one`.
