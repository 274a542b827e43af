#!/usr/bin/env python3
# id: pager-2
"""A thread frees a large block while another forks. The child then loads a library (or writes a private file mapping and
makes it read-only), and later finds that the relocated tables have gone back to the file's bytes.

No fault is injected. With CONTROL=1 a mutex keeps the munmap out of the fork."""

from harness import CONTROL, PagingRack, SetUpFailed, finish, main


def test():
    with PagingRack() as rack:
        program = rack.build("forkload.c")
        library = rack.build("table.c", "-shared", "-fPIC", "-Wl,-z,relro,-z,now", name="libtable.so")
        frees = 0 if CONTROL else 1
        tasks = [rack.run("16MiB", program, 60, frees, *more) for more in ([], [library])]
        tasks.append(rack.run(None, program, 5, frees, library))
        results = [finish(task, 100) for task in tasks]
        for name, (status, output) in zip(("mmap", "dlopen", "native"), results):
            print(f"{name}: status {status}\n{output}")
        if results[2][0] != 0 or any(status not in (0, 99, 123) for status, _ in results):
            raise SetUpFailed("a program did not run")
        wrong = sum(output.count("WRONG") or status != 0 for status, output in results)
    return wrong > 0, f"{wrong} children found a read-only table changed, crashed, or were ended"


main(test)
