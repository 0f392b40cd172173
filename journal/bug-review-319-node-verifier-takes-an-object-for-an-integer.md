# The Node verifier took an object for an integer

Found by a model-run tester of the API. It accepted `"epoch":{"digits":"0"}`, which Java rejects.

**Cause.** Its parser wraps large integers in such an object, and could not tell one in the input from its own.

**Fix.** The wrapper's key is random.

**Test.** "takes no object for an integer" in `certificate.test.mjs`.

**Cost.** None.
