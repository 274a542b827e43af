# Snapshots' orders outlived their commands (control-1, 6, 13)

**Found** by a model, testing 0ef09670. Sixteen refused orders blocked all later ones and every backup, a cancelled snapshot was made all the same, and a waiting one reported a lost majority.

**Cause.** A refused order stayed until its command asked again. A command follows its order by repeating it. Its last repeat could expire, and that answer replaced `Busy`.

**Fix.** Refused orders give way, and backups have a limit of their own. The last 1,024 undone orders are remembered. An expiry does not replace an answer.

**Cost.** Up to 9 KiB in the controller's state.

**Tests.** The three scripts.
