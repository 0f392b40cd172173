# A gateway stayed unready while its first terminal was down

Found by a model-run tester of the operator's procedures. Above 16 groups, `/readyz` stayed 503 although other groups could
commit.

**Cause.** The gateway connected one terminal, and `/readyz` connects nothing.

**Fix.** While no connected group has a quorum, `TerminalConnector` connects one more granted terminal each second.

**Test.** `GatewayHttpTest.connectsFurtherTerminalsWhileNoGroupHasAQuorum`.

**Cost.** A gateway that starts during a long outage ends up connected to all its terminals.
