// Whether a verdict is about what was sent. ../../python/keelhold/echoes.py has the same rules.

export type Fields = Record<string, unknown>;

// A verdict has these only if they were sent.
const TERMS = ["credit_member", "end_to_end_id", "remittance", "timeout", "wait", "hold", "original", "code", "state"];
// The ledger may fill these in.
const FIGURES = ["debit", "credit", "amount", "account", "count"];
const REFERENCE_BYTES = 16;

/** `sent` has the request's fields, and any number in its path. Without a verdict, an answer repeats none of them. */
export function isAbout(answer: Fields, sent: Fields): boolean {
  if (answer.status === "unknown" || answer.status === "discarded") return true;
  const names = [...TERMS, ...FIGURES.filter((name) => textOf(sent[name]) !== "")];
  return names.every((name) => textOf(answer[name]) === textOf(sent[name])) && referenceOf(answer) === referenceOf(sent);
}

/** For a payment by routing number. A rejection adds a `code`, and an envelope that does not open shows no account. */
export function isAboutPayment(answer: Fields, sent: Fields): boolean {
  if (answer.status === "unknown" || answer.status === "discarded") return true;
  const [told, asked] = [answer.creditor, sent.creditor] as (Fields | undefined)[];
  const names = told?.account === undefined ? ["routing"] : ["routing", "account", "name"];
  return isAbout({ ...answer, code: null }, sent) && names.every((name) => textOf(told?.[name]) === textOf(asked?.[name]));
}

function textOf(value: unknown): string {
  return String(value ?? "");
}

/** One that was sent in hexadecimal digits may come back as text. */
function referenceOf(fields: Fields): string {
  const text = textOf(fields.reference);
  if (text.length > REFERENCE_BYTES) return text.toLowerCase();
  return Array.from(text, (letter) => letter.charCodeAt(0).toString(16)).join("").padEnd(2 * REFERENCE_BYTES, "0");
}
