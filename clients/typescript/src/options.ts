/** The compiler checks only literals, and an option that is passed over may have named a book, a cursor or a replaced warden. */
export function checkOptions<Options extends object>(options: Options, known: (keyof Options & string)[]): void {
  const advice = `Give an object with any of: ${known.join(", ")}.`;
  if (Object.prototype.toString.call(options) !== "[object Object]") throw new TypeError(advice);
  const unknown = Object.keys(options).find((name) => !known.some((one) => one === name));
  if (unknown !== undefined) throw new TypeError(`There is no option "${unknown}" here. ${advice}`);
}
