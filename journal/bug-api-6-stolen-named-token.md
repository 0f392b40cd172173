# Stolen named tokens survived the replacement of a compromised host

**Found by** a model-run tester. After `replace-host --discard-data`, a token that was read on the old host committed through the new gateway.

**Cause.** Every bundle got the operator's copy of the token file.

**Fix.** With `--discard-data`, `replace-host` and `member rotate` remove those tokens from all copies in the operator's directory before they sign. The first fix missed the bundles there, which a second tester showed. A pair of gateways shares its tokens, so the output names the other one, whose file only the operator can install.
`--discard-data` with `--keep-keys` is refused, since it left the stolen keys valid.

**Test.** `ReplaceHostIT.checkRevocationOfStolenTokens`.
