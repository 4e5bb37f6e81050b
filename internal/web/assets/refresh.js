// Redraws the view in place while it is visible, unless the reader is selecting or typing.
function schedule() {
  const seconds = Number(document.querySelector("main").dataset.refresh);
  if (seconds > 0) setTimeout(refresh, seconds * 1000);
}

function busy() {
  return !getSelection().isCollapsed || Boolean(document.querySelector("main input:focus"));
}

function showPause() {
  document.getElementById("paused").hidden = !busy() || !Number(document.querySelector("main").dataset.refresh);
}

async function refresh() {
  if (!document.hidden && !busy()) {
    // A link that stalls gives no error.
    const stale = document.getElementById("stale");
    const late = setTimeout(() => (stale.hidden = false), 10_000);
    const response = await fetch(location.href, { signal: AbortSignal.timeout(60_000) }).catch(() => null);
    const text = response?.status < 500 ? await response.text().catch(() => "") : "";
    clearTimeout(late);
    const page = new DOMParser().parseFromString(text, "text/html");
    const fresh = page.querySelector("main");
    stale.hidden = Boolean(fresh);
    if (fresh) document.title = page.title;
    if (fresh && !busy()) replace(document.querySelector("main"), fresh);
  }
  schedule();
}

// Keeps the focus, and every card's place. A log that shows its end goes on showing it.
function replace(main, fresh) {
  if (fresh.isEqualNode(main)) return;
  const cards = (root) => [...root.querySelectorAll(".card")];
  const key = (card, i) => card.id || i;
  const places = new Map(cards(main).map((card, i) => [key(card, i), {
    left: card.scrollLeft,
    top: card.scrollTop + card.clientHeight < card.scrollHeight - 4 ? card.scrollTop : null,
  }]));
  const focused = main.querySelector("a:focus")?.href;
  main.replaceWith(fresh);
  cards(fresh).forEach((card, i) => {
    const place = places.get(key(card, i));
    card.scrollTo(place?.left ?? 0, place?.top ?? card.scrollHeight);
  });
  [...fresh.querySelectorAll("a")].find((link) => link.href === focused)?.focus({ preventScroll: true });
}

for (const log of document.querySelectorAll("pre")) log.scrollTop = log.scrollHeight;
for (const event of ["selectionchange", "focusin", "focusout"]) document.addEventListener(event, () => setTimeout(showPause));
schedule();
