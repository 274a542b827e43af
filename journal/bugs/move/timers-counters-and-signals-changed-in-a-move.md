# Timers, counters and signals changed in a move

A model tester found it, and another model fixed it.

**How it showed.** Timerfds fired early or never, semaphores became counters, spent epoll watches fired, and signals were lost (move-4, move-16, report-6, 9).

**Cause.** CRIU saves them in part, and at different moments, while the parked source lives on.

**Fix.** The pager stops the timers and saves their deadlines, and makes timerfds, eventfds and epoll instances itself. It compares the pending signals after the dump with those before, and begins again if they differ. A signal can still be lost between that look and the kill, which is one injected call for each thread. A program that is sent signals all the time is refused.

**Test.** `move/timers-and-counters-change`, `move/what-arrives-in-the-pause-is-lost`, `report/a-move-stops-a-periodic-timer`, `report/a-move-keeps-deadlines-and-queues`.
