# A bundle reset a host's own settings

Found by a model-run tester: after `member rotate` and the installation of its bundle, the host had lost `direct_confirmations=1`, and sealed its votes again.

**Cause.** `cluster.json` had two owners: every bundle replaces it, and it was the only file for a host's settings.

**Fix.** A host's settings are in `host-settings.json`, which no bundle contains and no command writes.
A bundle without `cluster.json` was rejected: it is also the whole directory of a new host or program, and older releases need that file. So a value that is still edited into a host's `cluster.json` is still replaced.

**Test.** `MembershipTest.keepsAHostSettingWhenABundleIsInstalledAndCopiesItToNoBundle`.
