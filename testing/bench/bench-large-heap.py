#!/usr/bin/env python3
"""Measures what the size of a heap costs: the pager's memory, the stalls at a fork, a discard and an unmap, and how soon a crash
is declared.

A program writes a word to each page of its heap, nearly all of which is remote. A second thread misses in a small mapping, checks
what it reads, and notes its longest wait. Each step gets a new program, and prints one line of JSON.
"""

import argparse
import json
import os
import re
import signal
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Rack, sh, until

STEPS = ["fork", "discard", "unmap", "crash"]
SOURCE = r"""
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>
enum { PAGE = 4096, WORDS = 512, SMALL = 1 << 17, FILLERS = 4 };
static long *large, *small, pages;
static volatile int is_over;
static double worst;
static double now(void) { struct timespec t; clock_gettime(CLOCK_MONOTONIC, &t); return t.tv_sec + t.tv_nsec / 1e9; }
static long *map(long count) { return mmap(0, count * PAGE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0); }
static void check(long *heap, long page, long value) { if (heap[page * WORDS] != value) abort(); }
static void *fill(void *nth) {
    for (long page = pages / FILLERS * (long)nth, end = page + pages / FILLERS; page < end; page++) large[page * WORDS] = page + 1;
    return 0;
}
static void *miss(void *unused) {
    for (double began = now(); !is_over; usleep(1000), began = now()) {
        long page = random() % SMALL;
        check(small, page, page + 1);
        if (now() - began > worst) worst = now() - began;
    }
    return 0;
}
int main(int argc, char **argv) {
    pthread_t threads[FILLERS];
    setvbuf(stdout, 0, _IOLBF, 0);
    pages = atol(argv[1]) << 18, small = map(SMALL), large = map(pages);
    for (long page = 0; page < SMALL; page++) small[page * WORDS] = page + 1;
    for (long nth = 0; nth < FILLERS; nth++) pthread_create(&threads[nth], 0, fill, (void *)nth);
    for (long nth = 0; nth < FILLERS; nth++) pthread_join(threads[nth], 0);
    puts("ready");
    int step = getchar(), status = 0;
    pthread_create(threads, 0, miss, 0), usleep(200000);
    double began = now();
    if (step == 'u') munmap(large, pages * PAGE);
    if (step == 'd') madvise(large, pages * PAGE, MADV_DONTNEED);
    int is_child = step == 'f' && fork() == 0;
    double call = now() - began;
    for (long page = 0; page < pages && step != 'u'; page += pages / 1001) check(large, page, step == 'd' ? 0 : page + 1);
    if (is_child) _exit(0);
    wait(&status), sleep(2), is_over = 1, pthread_join(threads[0], 0);
    printf("%f %f\n", call, worst);
    return status != 0;
}
"""


def kib(pid: int, label: str) -> int:
    found = re.search(rf"{label}:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())
    assert found
    return int(found[1])


def measure(rack: Rack, step: str, gib: int) -> dict[str, float]:
    run = rack.argv("run", "--name", step, "--fate", "unmirrored", "--local", "512MiB", "--", rack.path("heap"), gib)
    program = rack.launch(*run, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1)
    assert program.stdin and program.stdout and program.stdout.readline()
    time.sleep(1)
    task = rack.task(step)
    assert task
    pid = task["pid"]
    figures = {"pager_mib": kib(program.pid, "RssAnon") / 1024, "page_tables_mib": kib(pid, "VmPTE") / 1024}
    began = time.time()
    if step == "crash":
        os.kill(pid, signal.SIGKILL)
        program.wait()
        figures["exit_s"] = time.time() - began
        event = until("the declaration", lambda: next((it for it in rack.events() if it["event"] == "declared"), None))
        return figures | {"declared_s": event["unix_ns"] / 1e9 - began}
    call, stall = map(float, program.communicate(step)[0].split())
    if program.returncode:
        sys.exit(f"the program ended with {program.returncode}")
    return figures | {"call_s": call, "stall_s": stall}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--gib", type=int, default=8, help="the size of the heap, which the host may need for a moment")
    parser.add_argument("--steps", nargs="+", choices=STEPS, default=STEPS)
    args = parser.parse_args()
    for step in args.steps:
        with Rack("--processors", 1, "--memory", 2, "--storage", 1, "--pipelines", 2) as rack:
            sh("gcc", "-O2", "-pthread", "-x", "c", "-", "-o", rack.path("heap"), input=SOURCE)
            figures = measure(rack, step, args.gib)
        print(json.dumps({"step": step} | {name: round(value, 3) for name, value in figures.items()}), flush=True)


if __name__ == "__main__":
    main()
