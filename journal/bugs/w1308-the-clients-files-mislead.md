# W1308: The OpenAPI file and the TypeScript package mislead

**How it showed.** The OpenAPI file said that answers may gain fields, and its schemas refused any that did. With openapi-typescript 7.13, a transfer without `pending` did not compile, and a statement line's `type` was typed as present but was undefined.
`npm pack` failed on a machine with Node alone, and no page said that `require()` cannot load the package.

**Found by** trying the first steps on a bare machine.

**Cause.** The file was closed for our tests' sake. Generators take a property with a default to be always there. Our machines all have a compiler.

**Fix.** Answers are open, and the tests close them for themselves. Their unions are `anyOf`, since open schemas overlap. No property has a default. Always sending `type` was the other way, but gateways of the last release would still omit it.
The package declares its compiler, and the guide says that it is an ES module. A second build for CommonJS would give a program two classes `ProblemError`.

**Test.** `test_the_openapi_file_lets_answers_gain_fields_and_promises_no_absent_one`. None runs `npm install`, which needs a registry.
