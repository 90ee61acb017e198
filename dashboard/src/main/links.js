// What the page has been asked to show is in the fragment of its address, so it can be sent on.

/** @type {((wanted: URLSearchParams) => void)[]} */
const followers = [];

addEventListener("hashchange", follow);

// A link to what is shown already changes no address, and must still lead there.
addEventListener("click", ({ target }) => {
  if (target instanceof Element && target.closest("a")?.href === location.href) {
    follow();
  }
});

/** @param {Record<string, string>} wanted */
export function linkTo(wanted) {
  return `#${new URLSearchParams(Object.entries(wanted).filter(([, value]) => value))}`;
}

/** @param {Record<string, string>} wanted */
export function goTo(wanted) {
  if (linkTo(wanted) !== location.hash) {
    history.pushState(null, "", linkTo(wanted));
  }
  follow();
}

/** Calls it now, and at each change. @param {(wanted: URLSearchParams) => void} follower */
export function followLinks(follower) {
  followers.push(follower);
  follower(wanted());
}

function follow() {
  for (const follower of followers) {
    follower(wanted());
  }
}

function wanted() {
  return new URLSearchParams(location.hash.slice(1));
}
