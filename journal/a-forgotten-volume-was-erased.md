# A forgotten volume was erased (K14, in part)

**Found** by a model, by reading the manual's limits, and then shown by `operator-K14`. A forced recovery, or one start on old logs, forgot a volume and
erased its copies. Putting the whole log back did not help.

**Cause.** A copy with no row counted as deleted whenever the log's counter had passed its id.

**Fix.** A storage blade's copy goes only if this switch has seen the volume's row, or the id was handed out before the switch started and after the last leap.
The first attempt took "before the leap" to mean a whole leap behind the counter. A lost id is a little less than that, and the script failed in half of its runs.

**Cost.** A forgotten volume keeps its room. So does one from before a forced recovery that is deleted while its blade is away, if both switches restart before the blade returns.

**Left.** Ids still repeat after a rollback of every log, or a second forced recovery. Old tickets then fit new tasks, and a second start erases the
forgotten volume (`operator-K14b`). A new log can also still draw the old origin. Moving ids ahead by the clock, as [versions do](an-earlier-folder-beat-the-current-copy.md),
would make the forgotten ids look used at once. The fix needs the controller to record which deleted groups each blade has yet to free, which is a new field in its state.

**Tests.** The script, and `ids::a_forgotten_volume_does_not_count_as_deleted`.
