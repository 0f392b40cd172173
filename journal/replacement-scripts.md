# Replacements for 13 reproduction scripts

Thirteen of the testers' scripts do not pass on the fixed code. A model-run fixer that wrote none of those fixes judged each, and wrote a copy that follows the documented procedure.
The scripts are not part of the project, and the originals are unchanged. Those copies were lost, so another model-run fixer wrote them again from this page, and changed no assertion.
Each new copy passes on `bbbead5b` and `8c877bd7`, and shows its bug on `834f8e4`, in one run each. The exception is [restore/8](#restore8-can-miss-its-bug).

Ten are as strict as their originals. known/11 is weaker, and restore/7 and user/2 need an operator's step that their originals do not.

| script | the original on `52ef1385` | the copy's difference | the copy on `834f8e4` |
| --- | --- | --- | --- |
| restore/1 | `accept-restore` refuses a shard that has started since the group failed | Step 6 of docs/restore.md: it stops the shard, runs `external recover --commands execute`, and starts it. | balances of -500 and 0 |
| restore/2 | the same | the same | `awaitApplied` succeeds |
| restore/3 | the same | the same | balance -900, and the command runs |
| restore/5 | the same | the same, for both groups | 767 applied fees undecided |
| restore/8 | the same | the same, in each trial | 24 applied transfers undecided, and a second credit |
| restore/10 | the same | the same | the booking is lost |
| restore/11 | the same | the same, in the first restore | the loss is not reported |
| known/3 | `accept-restore` refuses a shard with an unfinished recovery | The shard's directory is lost, so it adds `--ignore-unreachable`, after a refusal that names no other holder. | 10 of 10 new commands skipped |
| known/15 | the same | The same. `--ledger-from-backup` and `--control` also follow step 6. They and `--accept-first` pass. | 40 commands run twice |
| known/12 | It deletes the data itself, which is a third fault, and nothing commits. | It runs `member rotate --host`. Only if that refuses, it stops the replica and copies the data first. | no commit in 60 s |
| restore/7 | The replica stays `RECOVERING`. | It empties the directory once `cluster status` asks for that, within the same 75 s. | `RECOVERING`, with no such request |
| user/2 | The shard refuses to start without its journals. | It runs the `external recover` command that `replace-host` prints. | no command is printed, and the start fails |
| known/11 | The damage is undetected. | The power fails 100 ms after the commit. The old `sync-mark` returns unless `strace` shows a sync after its last write. | the damage is undetected |

## The added step hides no bug

`834f8e4` has no step 6, so the copies skip it there. The first copies therefore also ran on `52ef1385` with fixes disabled. restore/1, 3, 8 and 10 showed their bugs.
restore/8 did so only with both the queued and the voted commits left out of the survey. restore/2 and 11 failed a precondition, because that build reported no missing effect at all.
restore/5, known/3 and known/15 were not checked in this way, and neither was any new copy.

## restore/8 can miss its bug

Its backup must catch a transfer in flight, in one of 4 trials. It showed the bug in 2 of 4 runs on `834f8e4`, where the copy takes the original's steps, so one pass proves little.
It passed 4 of 4 runs on the fixed code: one on `bbbead5b`, and 3 on `8c877bd7`.

## The three that differ by more

- **known/11 is narrowed, not fixed.** With no wait after the commit, the copy shows the bug on `bbbead5b` in 1 of 3 runs. In the other two, the mark was synced before the kill, 36 ms after its write. The README lists that window.
- **restore/7 is diagnosed, not repaired.** The replica never rejoins by itself. The tester's report accepted a refusal that names the cause, but the script and the promise that a restored replica rejoins did not.
- **user/2** deletes the shard's disk, runs only `cluster start`, and expects exit code 0 and delivery. That contradicts the promise that missing ledger data stops the start.
  Its workload has no command, so a shard could pass by replaying the leases and ledger lines, and stopping at the first command. That was not tried. It would take an unmounted volume for a lost one,
  fails once blocks are pruned, and still needs the operator for any command, since the outages are lost. The [earlier attempt](bug-user-2-replace-host-with-ledger.md) lost data.

## One unexplained run

In the first run of known/12's first copy, no member became ready within 90 s, before any step of the scenario. The machine's load average was about 130, and no logs were kept. Later runs started normally.
A reading of the recovery code found no state that a replica cannot leave: it repeats its probes every 3 ticks, and a connection's setup ends after 20 s of silence.
