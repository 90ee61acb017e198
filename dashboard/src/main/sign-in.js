import { ApiError, get, messageOf, token } from "./api.js";
import { byId, el, fill, inputById, show, userText } from "./dom.js";
import { showVerdict } from "./verdict.js";

const RETRY_MS = 2_000;

/** Returns who the user is, once a token is accepted or the cluster turns out to need none. */
export async function signIn() {
  const form = byId("sign-in");
  for (;;) {
    try {
      const bearer = /** @type {Bearer} */ (await get("v1/whoami"));
      form.hidden = true;
      introduce(bearer);
      return bearer;
    } catch (error) {
      // A proxy, or a node that is busy or away, has said nothing about the token.
      if (!isSignedOut(error)) {
        showVerdict({ tone: "bad", headline: "No news from this node", detail: messageOf(error) });
        await new Promise((rested) => setTimeout(rested, RETRY_MS));
        continue;
      }
      show("verdict", "none", () => []);
      fill(byId("sign-in-problem"), token.get() !== null && messageOf(error));
      token.forget();
    }
    form.hidden = false;
    token.set(await tokenFrom(form));
  }
}

/** @param {unknown} error */
export function isSignedOut(error) {
  return error instanceof ApiError && error.code === "unauthenticated";
}

/** @param {HTMLElement} form @returns {Promise<string>} */
function tokenFrom(form) {
  const field = inputById("token");
  field.focus();
  return new Promise((entered) => {
    form.onsubmit = (event) => {
      event.preventDefault();
      // Mail and chat programs wrap long lines, and a header takes only ASCII.
      entered(encodeURIComponent(field.value.replace(/\s/g, "")));
      field.value = "";
    };
  });
}

/** @param {Bearer} bearer */
function introduce(bearer) {
  if (token.get()) {
    const signOut = () => {
      token.forget();
      location.reload();
    };
    fill(
      byId("bearer"),
      el(
        "span",
        {},
        userText(bearer.name),
        `, ${bearer.role}`,
        ...(bearer.zone_prefix ? [" in ", userText(bearer.zone_prefix), "*"] : []),
      ),
      el("button", { type: "button", onclick: signOut }, "Sign out"),
    );
  }
}
