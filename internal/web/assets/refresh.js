// Redraws the view in place while it is visible, unless the reader is selecting or typing.
function schedule() {
  const seconds = Number(document.querySelector("main").dataset.refresh);
  if (seconds > 0) setTimeout(refresh, seconds * 1000);
}

async function refresh() {
  const main = document.querySelector("main");
  const busy = !getSelection().isCollapsed || main.querySelector(":focus-visible");
  if (!document.hidden && !busy) {
    const response = await fetch(location.href).catch(() => null);
    const text = response?.status < 500 ? await response.text().catch(() => "") : "";
    const fresh = new DOMParser().parseFromString(text, "text/html").querySelector("main");
    document.getElementById("stale").hidden = Boolean(fresh);
    if (fresh && !fresh.isEqualNode(main)) {
      // A log that is being read keeps its place, and any other shows its end.
      const places = new Map([...main.querySelectorAll("pre")]
        .filter((log) => log.scrollTop + log.clientHeight < log.scrollHeight - 4)
        .map((log) => [log.id, log.scrollTop]));
      main.replaceWith(fresh);
      scrollLogs(places);
    }
  }
  schedule();
}

function scrollLogs(places) {
  for (const log of document.querySelectorAll("pre")) log.scrollTop = places.get(log.id) ?? log.scrollHeight;
}

scrollLogs(new Map());
schedule();
