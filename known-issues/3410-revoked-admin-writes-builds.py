#!/usr/bin/env python3
# Right: a revoked token is refused "with all that was made from it" (A17), as are a banned person's (A16). `admin release add`
# gets leave to upload from Releases/ReserveBuild. Once that admin is revoked and banned, the stores must refuse it.
# With CONTROL=1 the leave comes from Tasks/Reserve.
from urllib.parse import urlencode

from access_lib import *


def case(g):
    g.admin.ok("admin", "token", "issue", "admin", "oscar", "--save", g.work / "oscar.yaml")
    oscar, body = Client("oscar", g.work / "oscar.yaml", g.record), b"x" * 1000
    code, place = oscar.api("Tasks/Reserve", {"size": 100_000}) if CONTROL else oscar.api("Releases/ReserveBuild", {})
    assert code == 200, place
    revoke(g, "oscar")
    g.admin.ok("admin", "ban", "oscar")
    time.sleep(8)
    assert oscar.api("Releases/GetRollout", {})[0] == 403
    connection = oscar.connect(place["stores"][0]["address"], 20, "store")
    connection.request(
        "PUT",
        "/v1/file?" + urlencode({"object": place.get("object") or place["stored"]["object"], "name": "f"}),
        body,
        {"Authorization": "Bearer " + place["capability"]},
    )
    answer = connection.getresponse()
    if answer.status == 200:
        raise Bug(
            f"8 s after oscar was revoked and banned, the stores took his upload, with {len(json.load(answer)['stored']['receipts'])} receipts"
        )
    return f"the store answers {answer.status}"


main(case, *SMALL)
