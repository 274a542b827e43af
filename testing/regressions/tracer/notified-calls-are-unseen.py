#!/usr/bin/env python3
# id: tracer-3
"""Calls for which the program's own filter returns SECCOMP_RET_USER_NOTIF never reach the tracer."""

from harness import CONTROL, PagingRack, SetUpFailed, finish, main


def test():
    with PagingRack() as rack:
        program, wrong = rack.build("notified.c"), []
        for scene in ("madvise", "fork"):
            if finish(rack.run(None, program, scene, "on"), 30)[0] != 0:
                raise SetUpFailed("the scene is wrong natively")
            status, output = finish(rack.run("8MiB", program, scene, "off" if CONTROL else "on"), 30)
            print(f"{scene}: status {status}:", output.replace("\n", "; "))
            if status not in (0, 2, 123):  # 2 is a refused filter, which is a clear error
                wrong.append(f"{scene} " + ("hung" if status is None else "gave wrong pages"))
        return bool(wrong), ", ".join(wrong) or "every page was right"


main(test)
