#!/usr/bin/env python3
"""Ann's chain is accepted on an empty queue. Its second task has 20 jobs. Bob then keeps the queue at max_queued with small tasks,
and comes back only when he is told to. Right: Ann's accepted task starts before ten queues' worth of later jobs have been admitted (P1.1, P5, Q12).
CONTROL=1 leaves the queue with no limit, under the same load."""

from known_lib import *

LIMIT = 40


def main():
    with small(slots=8) as g:
        ann, bob, desk = g.user("ann"), g.user("bob"), Desk()
        if not CONTROL:
            apply(g, max_queued=LIMIT)
        make = f"{desk.curl}/wait/go; for i in $(seq 20); do echo $i >f$i; done"
        first = ann.ok("submit", "--", "sh", "-c", make).text
        second = ann.ok("submit", "--input-task", first, "--", "cat", "{input}").text
        until(lambda: desk.waiting("go"), 30, "the first task runs")
        admitted, stop = [], threading.Event()

        def submitter():
            while not stop.is_set():
                spec = {"count": 2, "program": {"command": ["sleep", "1"]}}
                status, answer = bob.post("Tasks/Submit", {"key": os.urandom(8).hex(), "spec": spec})
                if status == 200:
                    admitted.append(2)
                stop.wait(float(answer.get("Retry-After", 1)))

        for _ in range(12):
            threading.Thread(target=submitter, daemon=True).start()
            time.sleep(0.08)
        until(lambda: sum(admitted) > LIMIT + 10, 30, "the queue is full")
        desk.open("go")
        ann.ok("wait", first, "--timeout", "30s")
        before, began = sum(admitted), time.monotonic()

        def started():
            return ann.ok("status", second, "--json").rows()[0]["total"] == 20

        until(lambda: started() or sum(admitted) - before > 10 * LIMIT, 150, "either happens", pause=0.5)
        text = f"{sum(admitted) - before} later jobs were admitted in {time.monotonic() - began:.0f} s"
        if started():
            passed(f"the chain went on after {text}")
        why = ann.ok("why", second).text
        stop.set()
        if ann.once("wait", second, "--timeout", "40s").code:
            broken("the chain does not end even when Bob stops")
        failed(f"{text}, and the accepted task started only when Bob stopped. {why}")


case(main)
