openapi: 3.1.0
info:
  title: Keelhold gateway
  version: "1"
  description: |
    What `keelhold gateway` serves. It has verified every answer against the signatures of f + 1 seats.

    **Only a transfer's `status` says what became of it.** After `unknown`, a 5xx or a lost connection, send
    the same request again with the same `Idempotency-Key`, to any gateway of your member.

    Every 64-bit number is a string of decimal digits. Amounts are in minor units. Answers may gain fields.

    Nothing that could change a request's meaning is ignored. A query parameter that is unknown, empty or repeated is a 400
    `bad-parameter`. An unknown `Keelhold-` header, or `If-Match`, `If-None-Match`, `If-Unmodified-Since` or `X-HTTP-Method-Override` on a POST, is a 400 `bad-header`.
    An unknown field, or a body on a GET, is a 422 `bad-field`. A compressed body is a 415. Every GET also takes HEAD.

    Any request may have a header `Request-Tag`, which its answer repeats. Send a new one each time, and take an answer with
    another for a lost connection.
servers:
  - url: http://127.0.0.1:8470
security:
  - {}
  - token: []

paths:
  /v1/transfers:
    post:
      operationId: transfer
      summary: Move or reserve money, at most once for each key
      parameters:
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/Gateway"
      requestBody:
        required: true
        content:
          application/json:
            schema: { $ref: "#/components/schemas/Payment" }
            example: { debit: "0", credit: "1", amount: "2500", end_to_end_id: INV-17, remittance: Rent for May }
      responses:
        "200": { $ref: "#/components/responses/Final" }
        "202": { $ref: "#/components/responses/Unknown" }
        4XX: { $ref: "#/components/responses/Refused" }
        "503": { $ref: "#/components/responses/Unavailable" }

  /v1/batches:
    post:
      operationId: batch
      summary: Make many transfers under one key
      description: >
        They execute in order, and get consecutive ids. Each has its own verdict, so some may settle while others are declined.
        60 for each transfer, plus the UTF-8 bytes of all texts, must not be over 62,000.
      parameters:
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/Gateway"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [transfers]
              properties:
                transfers: { type: array, minItems: 1, maxItems: 1000, items: { $ref: "#/components/schemas/Payment" } }
                atomic:
                  description: All or nothing. The first decline keeps its reason, and all others get `linked_failed`.
                  type: [boolean, "null"]
            example: { transfers: [{ debit: "0", credit: "1", amount: "20" }, { debit: "0", credit: "2", amount: "30" }] }
      responses:
        "200":
          description: Every outcome is final. They are in the order of the request.
          headers:
            Idempotent-Replayed: { $ref: "#/components/headers/Replayed" }
          content:
            application/json:
              schema:
                type: object
                required: [transfers]
                properties:
                  transfers: { type: array, items: { $ref: "#/components/schemas/Final" } }
        "202":
          description: The outcomes are unknown. Send the whole batch again with the same key.
          headers:
            Idempotent-Replayed: { $ref: "#/components/headers/Replayed" }
            Retry-After: { $ref: "#/components/headers/RetryAfter" }
          content:
            application/json:
              schema:
                type: object
                required: [transfers]
                properties:
                  transfers: { type: array, items: { $ref: "#/components/schemas/Unknown" } }
        4XX: { $ref: "#/components/responses/Refused" }
        "503": { $ref: "#/components/responses/Unavailable" }

  /v1/payments:
    post:
      operationId: pay
      summary: Pay another member's customer, by routing and account number
      description: >
        Without `wait` it settles in that member's inbox. With `wait` it is an offer, and the answer comes once it is `settled`, `rejected`
        or `expired`. It is declined as `wrong_member` if no member has the routing number. It takes version 3 of the ledger, and a member
        that is listed.
      parameters:
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/Gateway"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              description: "`null` counts as absent. The `remittance` may have 420 bytes at most, and is not in the envelope."
              type: object
              additionalProperties: false
              required: [debit, amount, creditor]
              properties:
                debit: { $ref: "#/components/schemas/Number" }
                amount: { $ref: "#/components/schemas/Amount" }
                creditor:
                  type: object
                  additionalProperties: false
                  required: [routing, account]
                  properties:
                    routing: { $ref: "#/components/schemas/Routing" }
                    account: { $ref: "#/components/schemas/CustomerAccount" }
                    name: { oneOf: [{ $ref: "#/components/schemas/Name" }, { type: "null" }] }
                debtor:
                  type: [object, "null"]
                  additionalProperties: false
                  properties:
                    account: { oneOf: [{ $ref: "#/components/schemas/CustomerAccount" }, { type: "null" }] }
                    name: { oneOf: [{ $ref: "#/components/schemas/Name" }, { type: "null" }] }
                reference: { oneOf: [{ $ref: "#/components/schemas/Reference" }, { type: "null" }] }
                end_to_end_id: { oneOf: [{ $ref: "#/components/schemas/EndToEndId" }, { type: "null" }] }
                remittance: { oneOf: [{ $ref: "#/components/schemas/Remittance" }, { type: "null" }] }
                wait:
                  description: Makes it an offer, which the payee's member has 1 to 60 seconds to accept.
                  type: [string, "null"]
                  pattern: "^([1-9]|[1-5][0-9]|60)$"
            example: { debit: "0", amount: "2500", creditor: { routing: "231380104", account: "0012345", name: Ada Byron } }
      responses:
        "200":
          description: The outcome is final.
          headers:
            Idempotent-Replayed: { $ref: "#/components/headers/Replayed" }
          content:
            application/json:
              schema: { anyOf: [{ $ref: "#/components/schemas/Routed" }, { $ref: "#/components/schemas/Discarded" }] }
        "202": { $ref: "#/components/responses/Unknown" }
        4XX: { $ref: "#/components/responses/Refused" }
        "503": { $ref: "#/components/responses/Unavailable" }

  /v1/nacha:
    post:
      operationId: payNacha
      summary: Pay a NACHA file's credits and returns, once
      description: >
        The file's origin, date, time and modifier are its key, which never expires. Repeat it, at any gateway, after a 503 or no answer.
        A 422 `bad-file` names the line and the field, or says why the file cannot be paid now. A decline is for good.
        One for the payer's funds, cap, limit or suspension stops the file, with a 422 that says how many entries are still open. Send it again once there is room.
      parameters:
        - { name: debit, in: query, description: The paying account. Only a file of returns needs none., schema: { $ref: "#/components/schemas/Number" } }
        - name: rest
          in: query
          description: You will hand `rest_file` to your ACH operator. Without this, a file is refused if the ledger cannot carry all its entries.
          schema: { type: boolean }
        - { name: dry_run, in: query, description: Check everything and send nothing., schema: { type: boolean } }
        - name: earlier
          in: query
          description: After a recovery, say that no run before it gave a `rest_file` or a `returns_file`. If one did, use `keelhold pay-file --earlier`.
          schema: { const: none }
        - $ref: "#/components/parameters/Gateway"
      requestBody:
        required: true
        description: Up to 128 MiB.
        content:
          application/x-nacha:
            schema: { type: string }
      responses:
        "200":
          description: Each entry is in one of the six totals.
          content:
            application/json:
              schema:
                type: object
                required: [name, gateway, paid, already_paid, declined, rest, offset, unpaid, declined_entries]
                properties:
                  name: { type: string, description: "The origin, date, time and modifier." }
                  gateway: { type: integer, description: The book. }
                  paid: { $ref: "#/components/schemas/Total" }
                  already_paid: { $ref: "#/components/schemas/Total", description: By another request. }
                  declined: { $ref: "#/components/schemas/Total" }
                  rest: { $ref: "#/components/schemas/Total" }
                  offset: { $ref: "#/components/schemas/Total", description: "Debits at your own bank, which are yours to post." }
                  unpaid: { $ref: "#/components/schemas/Total", description: Only in a dry run. }
                  declined_entries:
                    description: The first 1,000.
                    type: array
                    items:
                      type: object
                      required: [line, trace, amount, reason, position]
                      properties:
                        line: { type: integer }
                        trace: { type: string }
                        amount: { $ref: "#/components/schemas/Amount" }
                        reason: { type: string }
                        position: { $ref: "#/components/schemas/Number" }
                  rest_file: { type: string, description: "NACHA, if there is a rest. Every answer has the same, so hand it on once." }
                  returns_file: { type: string, description: "NACHA, if there are declines: the declined credits as returns." }
        4XX: { $ref: "#/components/responses/Refused" }
        "503": { $ref: "#/components/responses/Unavailable" }

  /v1/windows/{n}/nacha:
    get:
      operationId: exportNacha
      summary: Get a closed window's incoming payments and returns as a NACHA file
      description: A window that is open, or not your member's, or needs an envelope key that the gateway lacks, gets a 422 `bad-file`.
      parameters:
        - { name: "n", in: path, required: true, schema: { $ref: "#/components/schemas/Number" } }
      responses:
        "200":
          description: The file, and what it cannot say.
          content:
            application/json:
              schema:
                type: object
                required: [window, entries, left_out, file]
                properties:
                  window: { $ref: "#/components/schemas/Number" }
                  entries: { $ref: "#/components/schemas/Total" }
                  left_out:
                    description: Money that has come, and is not in the file. Post it from the feed, or return it.
                    type: array
                    items:
                      type: object
                      required: [position, amount, detail]
                      properties:
                        position: { $ref: "#/components/schemas/Number" }
                        amount: { $ref: "#/components/schemas/Number" }
                        detail: { type: string }
                  file: { type: string }
        4XX: { $ref: "#/components/responses/Refused" }
        "503": { $ref: "#/components/responses/Unavailable" }

  /v1/answers:
    post:
      operationId: answer
      summary: Accept or reject up to 1,000 offers to your member
      description: >
        Credit a customer only once its acceptance is `settled`. An offer that has ended is declined as `no_open_hold`. After any other
        decline it stays open.
      parameters:
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/Gateway"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [answers]
              properties:
                answers:
                  type: array
                  minItems: 1
                  maxItems: 1000
                  items:
                    description: "`payment` is the offer's position. Give your account that takes the money, or a code."
                    oneOf:
                      - type: object
                        additionalProperties: false
                        required: [payment, credit]
                        properties:
                          payment: { $ref: "#/components/schemas/Number" }
                          credit: { $ref: "#/components/schemas/Number" }
                      - type: object
                        additionalProperties: false
                        required: [payment, reject]
                        properties:
                          payment: { $ref: "#/components/schemas/Number" }
                          reject: { $ref: "#/components/schemas/ReturnCode" }
            example: { answers: [{ payment: "17", credit: "4" }, { payment: "18", reject: AC01 }] }
      responses:
        "200":
          description: Every outcome is final. They are in the order of the request.
          headers:
            Idempotent-Replayed: { $ref: "#/components/headers/Replayed" }
          content:
            application/json:
              schema:
                type: object
                required: [answers]
                properties:
                  answers:
                    type: array
                    items: { anyOf: [{ $ref: "#/components/schemas/Answered" }, { $ref: "#/components/schemas/Discarded" }] }
        "202":
          description: The outcomes are unknown. Send them all again with the same key.
          headers:
            Retry-After: { $ref: "#/components/headers/RetryAfter" }
          content:
            application/json:
              schema:
                type: object
                required: [answers]
                properties:
                  answers: { type: array, items: { $ref: "#/components/schemas/Unknown" } }
        4XX: { $ref: "#/components/responses/Refused" }
        "503": { $ref: "#/components/responses/Unavailable" }

  /v1/entries/{position}/capture:
    post:
      operationId: capture
      summary: Pay all or part of the hold at that position, and free the rest
      description: >
        Either party may, once. With no open hold of your member there, it is declined as `no_open_hold`. After any other decline the hold stays open.
      parameters:
        - $ref: "#/components/parameters/Position"
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/Gateway"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                amount: { description: The default is all of it., oneOf: [{ $ref: "#/components/schemas/Amount" }, { type: "null" }] }
            example: { amount: "1800" }
      responses:
        "200":
          description: The outcome is final.
          headers:
            Idempotent-Replayed: { $ref: "#/components/headers/Replayed" }
          content:
            application/json:
              schema: { anyOf: [{ $ref: "#/components/schemas/Capture" }, { $ref: "#/components/schemas/Discarded" }] }
        "202": { $ref: "#/components/responses/Unknown" }
        4XX: { $ref: "#/components/responses/Refused" }
        "503": { $ref: "#/components/responses/Unavailable" }

  /v1/entries/{position}/void:
    post:
      operationId: voidHold
      summary: Free the hold at that position, as the payee
      description: >
        The payer is declined as `forbidden`. With no open hold of your member there, the reason is `no_open_hold`.
      parameters:
        - $ref: "#/components/parameters/Position"
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/Gateway"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
            example: {}
      responses:
        "200":
          description: The outcome is final.
          headers:
            Idempotent-Replayed: { $ref: "#/components/headers/Replayed" }
          content:
            application/json:
              schema: { anyOf: [{ $ref: "#/components/schemas/Void" }, { $ref: "#/components/schemas/Discarded" }] }
        "202": { $ref: "#/components/responses/Unknown" }
        4XX: { $ref: "#/components/responses/Refused" }
        "503": { $ref: "#/components/responses/Unavailable" }

  /v1/entries/{position}/returns:
    post:
      operationId: returnPayment
      summary: Pay back all or part of a payment that you received
      description: >
        For 30 days, and until all of it has been returned. Unless the entry is a settled transfer or capture to your member, made since the upgrade
        to format 3, the answer is a 404 `not-found`, and the key is not used.
      parameters:
        - $ref: "#/components/parameters/Position"
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/Gateway"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [amount, code]
              properties:
                amount: { $ref: "#/components/schemas/Amount" }
                code: { $ref: "#/components/schemas/ReturnCode" }
                reference: { oneOf: [{ $ref: "#/components/schemas/Reference" }, { type: "null" }] }
                remittance: { oneOf: [{ $ref: "#/components/schemas/Remittance" }, { type: "null" }] }
            example: { amount: "2500", code: AC04 }
      responses:
        "200":
          description: The outcome is final.
          headers:
            Idempotent-Replayed: { $ref: "#/components/headers/Replayed" }
          content:
            application/json:
              schema: { anyOf: [{ $ref: "#/components/schemas/Return" }, { $ref: "#/components/schemas/Discarded" }] }
        "202": { $ref: "#/components/responses/Unknown" }
        4XX: { $ref: "#/components/responses/Refused" }
        "503": { $ref: "#/components/responses/Unavailable" }

  /v1/accounts:
    get:
      operationId: accounts
      summary: List your member's accounts, by rising number
      description: It needs a gateway with `--index`. Only a page without `next_after` is the last.
      parameters:
        - { name: after, in: query, schema: { $ref: "#/components/schemas/Number" }, description: The last page's `next_after`. }
        - { name: limit, in: query, schema: { type: integer, minimum: 1, maximum: 1000, default: 100 } }
      responses:
        "200":
          description: One page. It is no older than the request.
          content:
            application/json:
              schema:
                type: object
                required: [accounts]
                properties:
                  accounts: { type: array, items: { $ref: "#/components/schemas/Balance" } }
                  next_after: { $ref: "#/components/schemas/Number" }
        4XX: { $ref: "#/components/responses/Refused" }
        "503": { $ref: "#/components/responses/Unavailable" }
    post:
      operationId: openAccounts
      summary: Open empty accounts under the ledger's next numbers
      description: >
        They count towards your `max_accounts`, also once they are closed.
      parameters:
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/Gateway"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                count: { type: [string, "null"], pattern: "^([1-9][0-9]{0,2}|1000)$", description: The default is 1. }
                reference: { oneOf: [{ $ref: "#/components/schemas/Reference" }, { type: "null" }] }
            example: { count: "2" }
      responses:
        "200":
          description: The outcome is final.
          headers:
            Idempotent-Replayed: { $ref: "#/components/headers/Replayed" }
          content:
            application/json:
              schema: { anyOf: [{ $ref: "#/components/schemas/Opening" }, { $ref: "#/components/schemas/Discarded" }] }
        "202": { $ref: "#/components/responses/Unknown" }
        4XX: { $ref: "#/components/responses/Refused" }
        "503": { $ref: "#/components/responses/Unavailable" }

  /v1/accounts/{account}/state:
    post:
      operationId: setAccountState
      summary: Block, freeze, close or reopen one of your accounts
      description: >
        Closing one with a balance is declined as `not_empty`.
      parameters:
        - $ref: "#/components/parameters/Account"
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/Gateway"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [state]
              properties:
                state: { $ref: "#/components/schemas/AccountState" }
            example: { state: active }
      responses:
        "200":
          description: The outcome is final.
          headers:
            Idempotent-Replayed: { $ref: "#/components/headers/Replayed" }
          content:
            application/json:
              schema: { anyOf: [{ $ref: "#/components/schemas/StateChange" }, { $ref: "#/components/schemas/Discarded" }] }
        "202": { $ref: "#/components/responses/Unknown" }
        4XX: { $ref: "#/components/responses/Refused" }
        "503": { $ref: "#/components/responses/Unavailable" }

  /v1/cancellations:
    post:
      operationId: cancel
      summary: Spend a key on nothing, unless it has a verdict
      description: Any later request with the key gets `discarded`. After a 409 `already-decided`, repeat the original request to learn its verdict.
      parameters:
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/Gateway"
      requestBody:
        required: true
        content:
          application/json:
            schema: { type: object, additionalProperties: false }
            example: {}
      responses:
        "200":
          description: Nothing has moved under the key, and nothing will.
          headers:
            Idempotent-Replayed: { $ref: "#/components/headers/Replayed" }
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Discarded" }
        "202": { $ref: "#/components/responses/Unknown" }
        4XX: { $ref: "#/components/responses/Refused" }
        "503": { $ref: "#/components/responses/Unavailable" }

  /v1/transfers/{id}:
    get:
      operationId: lookUp
      summary: Look up a transfer, or any other operation, of one book
      description: It asks the cluster, and in doubt says `unknown`. A 404 means that the book has no id as high so far.
      parameters:
        - $ref: "#/components/parameters/Id"
        - $ref: "#/components/parameters/Gateway"
      responses:
        "200":
          description: The first verdict, as its POST gave it.
          content:
            application/json:
              schema:
                anyOf:
                  - $ref: "#/components/schemas/Final"
                  - $ref: "#/components/schemas/Capture"
                  - $ref: "#/components/schemas/Void"
                  - $ref: "#/components/schemas/Return"
                  - $ref: "#/components/schemas/Opening"
                  - $ref: "#/components/schemas/StateChange"
                  - $ref: "#/components/schemas/Routed"
        "202": { $ref: "#/components/responses/Unknown" }
        4XX: { $ref: "#/components/responses/Refused" }
        "503": { $ref: "#/components/responses/Unavailable" }

  /v1/transfers/{id}/receipt:
    get:
      operationId: receipt
      summary: Fetch a fresh proof of its verdict
      description: It shows your book and id, and so how much you have paid. A 404 means that it has no verdict so far.
      parameters:
        - $ref: "#/components/parameters/Id"
        - $ref: "#/components/parameters/Gateway"
      responses:
        "200": { $ref: "#/components/responses/Receipt" }
        4XX: { $ref: "#/components/responses/Refused" }
        "503": { $ref: "#/components/responses/Unavailable" }

  /v1/events:
    get:
      operationId: events
      summary: Read your member's feed, oldest first
      description: >
        The feed has every entry that names your member, with sequence numbers from 1. It is the same at each of your gateways, and they prove
        that none is left out. With `wait` 0, a page shorter than `limit` has all that was settled before the request. Otherwise the answer
        comes as soon as there is an event, and an empty page proves that there was none. A 409 `cursor-lost` means that `after` is beyond the feed,
        or that a recovery has lost its entry.
      parameters:
        - name: after
          in: query
          description: A `next_after`, or an event's `sequence`.
          schema: { $ref: "#/components/schemas/Cursor", default: "0" }
        - { name: limit, in: query, schema: { type: integer, minimum: 1, maximum: 1000, default: 100 } }
        - { name: wait, in: query, schema: { type: integer, minimum: 0, maximum: 30, default: 0 }, description: In seconds. }
      responses:
        "200":
          description: One page. An empty one leaves the cursor as it is.
          content:
            application/json:
              schema:
                type: object
                required: [events, next_after]
                properties:
                  events: { type: array, items: { $ref: "#/components/schemas/Event" } }
                  next_after: { $ref: "#/components/schemas/Cursor" }
        4XX: { $ref: "#/components/responses/Refused" }
        "503": { $ref: "#/components/responses/Unavailable" }

  /v1/entries:
    get:
      operationId: find
      summary: Find events of your member's feed, newest first
      description: >
        It needs a gateway with `--index`; any other says 421 `no-index`. An event must meet every parameter, and a text must be the whole text.
        A `+` stands for a space. Each event has just been proved. While the index is behind, the answer is a 503.
        Only a page without `next_cursor` is the last: another may be short, or empty.
      parameters:
        - { name: reference, in: query, schema: { $ref: "#/components/schemas/Reference" } }
        - { name: end_to_end_id, in: query, schema: { $ref: "#/components/schemas/EndToEndId" } }
        - { name: customer, in: query, schema: { $ref: "#/components/schemas/CustomerAccount" }, description: The debtor's or the creditor's account. }
        - { name: amount, in: query, schema: { $ref: "#/components/schemas/Amount" } }
        - { name: account, in: query, schema: { $ref: "#/components/schemas/Number" }, description: "The event's `debit`, `credit` or `account`." }
        - { name: signer, in: query, schema: { type: integer, minimum: 0, maximum: 1000000 } }
        - { name: original, in: query, schema: { $ref: "#/components/schemas/Number" }, description: Only returns of the payment at this position. }
        - { name: open, in: query, schema: { type: boolean, const: true }, description: Only holds and offers that have not ended. }
        - $ref: "#/components/parameters/Window"
        - $ref: "#/components/parameters/From"
        - $ref: "#/components/parameters/To"
        - { name: limit, in: query, schema: { type: integer, minimum: 1, maximum: 1000, default: 100 } }
        - { name: cursor, in: query, schema: { type: string }, description: "The last page's `next_cursor`, with the same other parameters." }
      responses:
        "200":
          description: One page.
          content:
            application/json:
              schema:
                type: object
                required: [entries, complete_to]
                properties:
                  entries: { type: array, items: { $ref: "#/components/schemas/Event" } }
                  complete_to: { $ref: "#/components/schemas/Number", description: The `sequence` of your last event at the request. All up to it were searched. }
                  unreadable: { type: integer, description: "With `customer`: how many payments were passed over because their envelopes do not open." }
                  feed_began: { $ref: "#/components/schemas/Time", description: Only in a ledger that was upgraded to format 3. No earlier payment is found. }
                  next_cursor: { type: string }
        4XX: { $ref: "#/components/responses/Refused" }
        "503": { $ref: "#/components/responses/Unavailable" }

  /v1/entries/{position}:
    get:
      operationId: entry
      summary: Read one event by its position
      description: The same 404 comes if the entry is missing, is from before the upgrade to format 3, or does not name your member.
      parameters:
        - $ref: "#/components/parameters/Position"
      responses:
        "200":
          description: As the feed has it.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Event" }
        4XX: { $ref: "#/components/responses/Refused" }
        "503": { $ref: "#/components/responses/Unavailable" }

  /v1/entries/{position}/receipt:
    get:
      operationId: entryReceipt
      summary: Fetch a fresh proof of an event, as either party
      description: It hides both members' ids and sequence numbers, so it is safe to hand on. A 404 comes as for the entry.
      parameters:
        - $ref: "#/components/parameters/Position"
      responses:
        "200": { $ref: "#/components/responses/Receipt" }
        4XX: { $ref: "#/components/responses/Refused" }
        "503": { $ref: "#/components/responses/Unavailable" }

  /v1/accounts/{account}/balance:
    get:
      operationId: balance
      summary: Read an account of this gateway's institution
      parameters:
        - $ref: "#/components/parameters/Account"
        - { name: at, in: query, schema: { $ref: "#/components/schemas/Instant" }, description: A past time. It needs a gateway with `--index`. }
      responses:
        "200":
          description: A `PastBalance` with `at`, and otherwise a `Balance`.
          content:
            application/json:
              schema: { anyOf: [{ $ref: "#/components/schemas/Balance" }, { $ref: "#/components/schemas/PastBalance" }] }
        4XX: { $ref: "#/components/responses/Refused" }
        "503": { $ref: "#/components/responses/Unavailable" }

  /v1/accounts/{account}/statement:
    get:
      operationId: statement
      summary: List its settled payments, newest first, or add up a period
      description: >
        With `window`, `from` or `to`, it needs a gateway with `--index`. It then runs oldest first from an opening to a closing balance,
        has the operators' funding too, and `limit` is 100 by default.
      parameters:
        - $ref: "#/components/parameters/Account"
        - { name: limit, in: query, schema: { type: integer, minimum: 1, maximum: 1000, default: 50 } }
        - { name: cursor, in: query, schema: { type: string }, description: The last page's `next_cursor`. }
        - $ref: "#/components/parameters/Window"
        - $ref: "#/components/parameters/From"
        - $ref: "#/components/parameters/To"
        - { name: format, in: query, schema: { enum: [csv, camt.053] }, description: "The whole period as one file, of up to 20,000 lines. It takes no `limit` or `cursor`." }
        - { name: currency, in: query, schema: { type: string, pattern: "^[A-Z]{3}$" }, description: "The ledger's, for a file. Amounts then have their decimals. camt.053 needs it." }
      responses:
        "200":
          description: A file with `format`, a `PeriodStatement` with a period, and otherwise a `StatementPage`.
          content:
            application/json:
              schema: { anyOf: [{ $ref: "#/components/schemas/StatementPage" }, { $ref: "#/components/schemas/PeriodStatement" }] }
            text/csv:
              schema: { type: string }
            application/xml:
              schema: { type: string, description: ISO 20022's camt.053.001.08. }
        4XX: { $ref: "#/components/responses/Refused" }
        "503": { $ref: "#/components/responses/Unavailable" }

  /v1/member:
    get:
      operationId: member
      summary: Read your member's status, debt and limits
      responses:
        "200":
          description: It is no older than the request.
          content:
            application/json:
              schema:
                type: object
                required: [member, status, sequence, window, debt, net_debit_cap, max_accounts, max_holds, max_returns]
                properties:
                  member: { $ref: "#/components/schemas/Member" }
                  status: { enum: [active, suspended], description: A suspended member can only read and cancel. }
                  sequence: { $ref: "#/components/schemas/Number", description: Of its last event. }
                  window: { $ref: "#/components/schemas/Number", description: The open one. }
                  debt:
                    $ref: "#/components/schemas/Sum"
                    description: Paid to other members less received from them, in all unsettled windows, plus open holds to them.
                  net_debit_cap:
                    description: No payment may take `debt` above it.
                    oneOf: [{ $ref: "#/components/schemas/Number" }, { type: "null" }]
                  max_accounts: { $ref: "#/components/schemas/Number", description: How many it may open itself. }
                  max_holds: { $ref: "#/components/schemas/Number", description: How many it may have open as the payer. }
                  max_returns: { $ref: "#/components/schemas/Number", description: How many payments of the last 30 days it may return. }
        4XX: { $ref: "#/components/responses/Refused" }
        "503": { $ref: "#/components/responses/Unavailable" }

  /v1/members:
    get:
      operationId: members
      summary: List the members that can be paid by routing number
      responses:
        "200":
          description: It is no older than the request.
          content:
            application/json:
              schema:
                type: object
                required: [members]
                properties:
                  members:
                    type: array
                    items:
                      type: object
                      required: [member, name, routing, envelope_key, inbox_only]
                      properties:
                        member: { $ref: "#/components/schemas/Member" }
                        name: { $ref: "#/components/schemas/Name" }
                        routing: { $ref: "#/components/schemas/Routing" }
                        envelope_key: { type: string, pattern: "^[0-9a-f]{64}$" }
                        inbox_only: { type: boolean, description: Transfers and holds to its other accounts are declined as `credit_blocked`. }
        4XX: { $ref: "#/components/responses/Refused" }
        "503": { $ref: "#/components/responses/Unavailable" }

  /v1/rights:
    get:
      operationId: rights
      summary: Read what this gateway's key and your token may do
      description: >-
        A request beyond either gets a 403 `no-right`, and leaves its Idempotency-Key unused. One that the gateway had signed
        before it learned that its key lacks the right gets a 202, since it can still execute if the key gets the right.
      responses:
        "200":
          description: It is no older than the request.
          content:
            application/json:
              schema:
                type: object
                required: [gateway, rights]
                properties:
                  gateway: { type: integer }
                  rights: { $ref: "#/components/schemas/Rights" }
                  max_paid: { $ref: "#/components/schemas/Number", description: What the key may pay or reserve in one window. }
                  paid_in_window: { $ref: "#/components/schemas/Sum" }
                  token:
                    description: Only for a token that has a name.
                    type: object
                    required: [name, rights]
                    properties:
                      name: { type: string }
                      rights: { $ref: "#/components/schemas/Rights" }
        4XX: { $ref: "#/components/responses/Refused" }
        "503": { $ref: "#/components/responses/Unavailable" }

  /v1/windows/{n}:
    get:
      operationId: window
      summary: Read your member's totals in a settlement window
      description: A 404 means that the window has not begun, or was closed before your member joined.
      parameters:
        - { name: "n", in: path, required: true, schema: { $ref: "#/components/schemas/Number" } }
      responses:
        "200":
          description: The totals so far, if it is open. Once it is closed they never change.
          content:
            application/json:
              schema:
                type: object
                required: [window, state, paid, received, net, funded, defunded]
                properties:
                  window: { $ref: "#/components/schemas/Number" }
                  state: { enum: [open, closed, settled] }
                  paid: { $ref: "#/components/schemas/Total" }
                  received: { $ref: "#/components/schemas/Total" }
                  net: { $ref: "#/components/schemas/Sum", description: Received less paid. }
                  funded: { $ref: "#/components/schemas/Sum" }
                  defunded: { $ref: "#/components/schemas/Sum" }
                  position: { $ref: "#/components/schemas/Number", description: Of its event in your feed. An open window has none. }
        4XX: { $ref: "#/components/responses/Refused" }
        "503": { $ref: "#/components/responses/Unavailable" }

  /v1/health:
    get:
      operationId: health
      summary: Have the cluster execute a read, and check that this gateway may still pay
      description: >
        It fails until the keys of the books in `--books` have been read, and those of the default book once it is used. It fails too while a payment of this gateway has waited for about 5 s, and doors refuse it. With no payment
        waiting, the gateway cannot know of that.
      responses:
        "200":
          description: It did.
          content:
            application/json:
              schema:
                type: object
                required: [cluster, gateway, position, unsettled]
                properties:
                  cluster: { type: string, pattern: "^[0-9a-f]{64}$" }
                  gateway: { type: integer }
                  position: { $ref: "#/components/schemas/Number" }
                  unsettled: { type: integer, description: Transfers that wait for a verdict. }
        4XX: { $ref: "#/components/responses/Refused" }
        "503": { $ref: "#/components/responses/Unavailable" }

  /metrics:
    get:
      operationId: metrics
      summary: For Prometheus
      responses:
        "200":
          description: Its text format.
          content:
            text/plain:
              schema: { type: string }
        4XX: { $ref: "#/components/responses/Refused" }

components:
  securitySchemes:
    token: { type: http, scheme: bearer, description: Needed if the gateway was started with `--token-file`. }

  parameters:
    IdempotencyKey:
      name: Idempotency-Key
      in: header
      required: true
      description: >
        New for each payment, and the same for every retry of it. It is remembered for 30 days. Once it is used, another form of it is refused: with or without quotation marks, or a UUID in another case.
        Best is a UUIDv7, which a gateway with an empty disk can pay within seconds. One that is dated over a minute ahead is refused until then.
      schema: { type: string, pattern: "^[!-~]{1,255}$" }
    Gateway:
      name: Keelhold-Gateway
      in: header
      description: >
        The book: one space of keys and ids, named by the number of any gateway of your member. Each of your gateways serves each of your books.
        The default is the member's first number. A key must keep its book. Another member's number gets a 421, on every path.
      schema: { type: string, pattern: "^(0|[1-9][0-9]{0,9})$" }
    Id: { name: id, in: path, required: true, schema: { $ref: "#/components/schemas/Id" } }
    Position: { name: position, in: path, required: true, schema: { $ref: "#/components/schemas/Number" } }
    Account: { name: account, in: path, required: true, schema: { $ref: "#/components/schemas/Number" } }
    Window: { name: window, in: query, schema: { $ref: "#/components/schemas/Number" }, description: "A settlement window, in place of `from` and `to`." }
    From: { name: from, in: query, schema: { $ref: "#/components/schemas/Instant" } }
    To: { name: to, in: query, schema: { $ref: "#/components/schemas/Instant" }, description: It is not included. }

  headers:
    Replayed:
      description: An earlier request had this key.
      schema: { const: "true" }
    RetryAfter:
      required: true
      schema: { type: string, pattern: "^[0-9]+$" }

  responses:
    Final:
      description: The outcome is final, and `status` says whether money moved.
      headers:
        Idempotent-Replayed: { $ref: "#/components/headers/Replayed" }
      content:
        application/json:
          schema: { $ref: "#/components/schemas/Final" }
    Unknown:
      description: No verdict came in time. This is no failure. Repeat the request, at any gateway of your member.
      headers:
        Idempotent-Replayed: { $ref: "#/components/headers/Replayed" }
        Retry-After: { $ref: "#/components/headers/RetryAfter" }
      content:
        application/json:
          schema: { $ref: "#/components/schemas/Unknown" }
    Receipt:
      description: Anyone with the genesis file can verify it offline, until it expires within 20 minutes.
      content:
        text/plain:
          schema: { type: string, pattern: "^keelhold-receipt-[12]:[0-9a-f]+\\n$" }
    Refused:
      description: >
        This attempt did nothing, unless it is a NACHA file that has stopped, and `detail` says what to change. An earlier attempt may have paid, also one that a proxy made
        unseen, so keep the key.
      content:
        application/problem+json:
          schema: { $ref: "#/components/schemas/Problem" }
    Unavailable:
      description: >
        Send it again later, as it is. Another gateway may answer at once. This or an earlier attempt may have paid. `outbox-unsafe` lasts until the gateway's owner has
        done what `detail` says: the book paid before the upgrade to format 3, and this gateway has no good copy of its outbox.
      headers:
        Retry-After: { $ref: "#/components/headers/RetryAfter" }
      content:
        application/problem+json:
          schema: { $ref: "#/components/schemas/Problem" }

  schemas:
    Number:
      description: Below 2^64.
      type: string
      pattern: "^(0|[1-9][0-9]{0,19})$"
    Id:
      description: >
        Until it has a verdict, an id is two numbers joined by a dash, and stands for that one payment for 30 days.
        A bare id is told only with its verdict, and means the ledger's entry for ever.
      type: string
      pattern: "^(0|[1-9][0-9]{0,19})(-[1-9][0-9]{0,19})?$"
    Amount:
      description: In minor units, below 2^63.
      type: string
      pattern: "^[1-9][0-9]{0,18}$"
    Reference:
      description: Up to 16 ASCII characters, or 16 bytes in hexadecimal. It comes back in the first form that can hold it.
      type: string
      pattern: "^([ -~]{0,16}|[0-9a-fA-F]{32})$"
    Sum: { type: string, pattern: "^(0|-?[1-9][0-9]{0,38})$" }
    Member: { type: integer, minimum: 0, maximum: 4294967295 }
    Time: { type: string, format: date-time, description: The ledger's time. A verdict from before the upgrade to format 3 has none. }
    EndToEndId: { type: string, pattern: "^[ -~]{1,35}$", description: Your own name for the payment. The payee sees it. It can never be erased. }
    Remittance: { type: string, minLength: 1, maxLength: 140, description: A text for the payee. It can never be erased. }
    ReturnCode: { type: string, pattern: "^[A-Z0-9]{4}$", description: "Why it is returned, as in ISO 20022: AC04 is a closed account." }
    AccountState:
      description: Only an `active` account can pay. One that is `debits_blocked` can still receive. Each state can be undone.
      enum: [active, debits_blocked, frozen, closed]
    Cursor: { type: string, pattern: "^[0-9]{1,20}(-[0-9a-f]{16})?$" }
    Reason:
      description: >
        `invalid`: an unknown account, or debit and credit are the same. `forbidden`: the debit account is another member's.
        `wrong_member`: the credit account is not `credit_member`'s. docs/auditor/entries.md has them all.
      enum: [invalid, forbidden, insufficient_funds, member_suspended, debit_blocked, exceeds_net_debit_cap, exceeds_quota, wrong_member,
             credit_closed, credit_blocked, no_open_hold, exceeds_pending_amount, too_late, exceeds_returnable_amount, not_empty, linked_failed]

    Payment:
      description: "`null` counts as absent."
      type: object
      additionalProperties: false
      required: [debit, credit, amount]
      properties:
        debit: { $ref: "#/components/schemas/Number" }
        credit: { $ref: "#/components/schemas/Number" }
        amount: { $ref: "#/components/schemas/Amount" }
        reference: { oneOf: [{ $ref: "#/components/schemas/Reference" }, { type: "null" }] }
        credit_member:
          description: Whose the credit account must be. It guards against a mistyped account.
          oneOf: [{ $ref: "#/components/schemas/Member" }, { type: "null" }]
        end_to_end_id: { oneOf: [{ $ref: "#/components/schemas/EndToEndId" }, { type: "null" }] }
        remittance: { oneOf: [{ $ref: "#/components/schemas/Remittance" }, { type: "null" }] }
        pending:
          description: Makes it a hold, which reserves the money until it is captured or voided, or expires.
          type: [boolean, "null"]
        timeout:
          description: How long a hold lasts, from 1 to 2,592,000 seconds (30 days). A hold needs it, and nothing else may have it.
          type: [string, "null"]
          pattern: "^[1-9][0-9]{0,6}$"

    Routing: { type: string, pattern: "^[0-9]{9}$", description: Its last digit checks the others. }
    Name: { type: string, minLength: 1, maxLength: 70, description: "At most 70 bytes of UTF-8, with no control character." }
    CustomerAccount: { type: string, pattern: "^[!-~]([ -~]{0,32}[!-~])?$", description: As the customer's member writes it. }
    Unreadable: { const: unreadable, description: "This gateway cannot open the envelope, so the accounts and names are missing." }
    Rights: { type: array, items: { enum: [read, pay, answer, accounts] } }
    Party:
      description: It travels in an envelope that only the two members can open.
      type: object
      properties:
        account: { $ref: "#/components/schemas/CustomerAccount" }
        name: { $ref: "#/components/schemas/Name" }
    Creditor:
      description: Its `account` and `name` travel in the envelope.
      type: object
      required: [routing]
      properties:
        routing: { $ref: "#/components/schemas/Routing" }
        account: { $ref: "#/components/schemas/CustomerAccount" }
        name: { $ref: "#/components/schemas/Name" }
    Routed:
      description: A payment by routing number. Only a `settled` one has moved money. Only a look-up says `pending`, which is an offer's verdict.
      type: object
      required: [id, status, debit, amount, reference, creditor, position, time]
      properties:
        id: { $ref: "#/components/schemas/Number" }
        status: { enum: [settled, rejected, expired, declined, pending] }
        reason: { $ref: "#/components/schemas/Reason" }
        detail: { type: string }
        code: { $ref: "#/components/schemas/ReturnCode" }
        debit: { $ref: "#/components/schemas/Number" }
        amount: { $ref: "#/components/schemas/Amount" }
        reference: { $ref: "#/components/schemas/Reference" }
        creditor: { $ref: "#/components/schemas/Creditor" }
        debtor: { $ref: "#/components/schemas/Party" }
        envelope: { $ref: "#/components/schemas/Unreadable" }
        wait: { $ref: "#/components/schemas/Number" }
        end_to_end_id: { $ref: "#/components/schemas/EndToEndId" }
        remittance: { $ref: "#/components/schemas/Remittance" }
        expires_at: { $ref: "#/components/schemas/Time" }
        position: { $ref: "#/components/schemas/Number" }
        end_position: { $ref: "#/components/schemas/Number", description: Of the entry that ended the offer. }
        time: { $ref: "#/components/schemas/Time" }
    Answered:
      description: An acceptance is `settled`, and a rejection `done`. `hold` and `payment` are both the offer's position.
      type: object
      required: [id, status, hold, payment, position, time]
      properties:
        id: { $ref: "#/components/schemas/Number" }
        status: { enum: [settled, done, declined] }
        reason: { $ref: "#/components/schemas/Reason" }
        hold: { $ref: "#/components/schemas/Number" }
        payment: { $ref: "#/components/schemas/Number" }
        code: { $ref: "#/components/schemas/ReturnCode" }
        debit: { $ref: "#/components/schemas/Number" }
        credit: { $ref: "#/components/schemas/Number" }
        amount: { $ref: "#/components/schemas/Amount" }
        position: { $ref: "#/components/schemas/Number" }
        time: { $ref: "#/components/schemas/Time" }

    Final:
      anyOf:
        - $ref: "#/components/schemas/Settled"
        - $ref: "#/components/schemas/Declined"
        - $ref: "#/components/schemas/Hold"
        - $ref: "#/components/schemas/Discarded"
    Settled:
      description: The money moved.
      type: object
      required: [id, status, debit, credit, amount, reference, position]
      properties:
        id: { $ref: "#/components/schemas/Number" }
        status: { const: settled }
        debit: { $ref: "#/components/schemas/Number" }
        credit: { $ref: "#/components/schemas/Number" }
        amount: { $ref: "#/components/schemas/Amount" }
        reference: { $ref: "#/components/schemas/Reference" }
        credit_member: { $ref: "#/components/schemas/Member" }
        end_to_end_id: { $ref: "#/components/schemas/EndToEndId" }
        remittance: { $ref: "#/components/schemas/Remittance" }
        position: { $ref: "#/components/schemas/Number" }
        time: { $ref: "#/components/schemas/Time" }
    Declined:
      description: Nothing moved. The same key gets the same decline, even once the account has the money.
      type: object
      required: [id, status, reason, debit, credit, amount, reference, position]
      properties:
        id: { $ref: "#/components/schemas/Number" }
        status: { const: declined }
        reason: { $ref: "#/components/schemas/Reason" }
        debit: { $ref: "#/components/schemas/Number" }
        credit: { $ref: "#/components/schemas/Number" }
        amount: { $ref: "#/components/schemas/Number" }
        reference: { $ref: "#/components/schemas/Reference" }
        credit_member: { $ref: "#/components/schemas/Member" }
        end_to_end_id: { $ref: "#/components/schemas/EndToEndId" }
        remittance: { $ref: "#/components/schemas/Remittance" }
        position: { $ref: "#/components/schemas/Number" }
        time: { $ref: "#/components/schemas/Time" }
    Hold:
      description: If it is `pending`, the money is reserved until `expires_at`, and `position` names the hold.
      type: object
      required: [id, status, debit, credit, amount, reference, pending, timeout, position, time]
      properties:
        id: { $ref: "#/components/schemas/Number" }
        status: { enum: [pending, declined] }
        reason: { $ref: "#/components/schemas/Reason" }
        debit: { $ref: "#/components/schemas/Number" }
        credit: { $ref: "#/components/schemas/Number" }
        amount: { $ref: "#/components/schemas/Amount" }
        reference: { $ref: "#/components/schemas/Reference" }
        credit_member: { $ref: "#/components/schemas/Member" }
        end_to_end_id: { $ref: "#/components/schemas/EndToEndId" }
        remittance: { $ref: "#/components/schemas/Remittance" }
        pending: { const: true }
        timeout: { $ref: "#/components/schemas/Number" }
        expires_at: { $ref: "#/components/schemas/Time" }
        position: { $ref: "#/components/schemas/Number" }
        time: { $ref: "#/components/schemas/Time" }
    Capture:
      description: If it is `settled`, it has `debit`, `credit`, and the `amount` that moved.
      type: object
      required: [id, status, hold, position, time]
      properties:
        id: { $ref: "#/components/schemas/Number" }
        status: { enum: [settled, declined] }
        reason: { $ref: "#/components/schemas/Reason" }
        hold: { $ref: "#/components/schemas/Number" }
        debit: { $ref: "#/components/schemas/Number" }
        credit: { $ref: "#/components/schemas/Number" }
        amount: { $ref: "#/components/schemas/Amount" }
        position: { $ref: "#/components/schemas/Number" }
        time: { $ref: "#/components/schemas/Time" }
    Void:
      description: If it is `done`, it has the hold's `debit`, `credit` and `amount`. Nothing moved.
      type: object
      required: [id, status, hold, position, time]
      properties:
        id: { $ref: "#/components/schemas/Number" }
        status: { enum: [done, declined] }
        reason: { $ref: "#/components/schemas/Reason" }
        hold: { $ref: "#/components/schemas/Number" }
        debit: { $ref: "#/components/schemas/Number" }
        credit: { $ref: "#/components/schemas/Number" }
        amount: { $ref: "#/components/schemas/Amount" }
        position: { $ref: "#/components/schemas/Number" }
        time: { $ref: "#/components/schemas/Time" }
    Return:
      description: Its `debit` is the original's credit account.
      type: object
      required: [id, status, original, code, debit, credit, amount, reference, position, time]
      properties:
        id: { $ref: "#/components/schemas/Number" }
        status: { enum: [settled, declined] }
        reason: { $ref: "#/components/schemas/Reason" }
        original: { $ref: "#/components/schemas/Number" }
        code: { $ref: "#/components/schemas/ReturnCode" }
        debit: { $ref: "#/components/schemas/Number" }
        credit: { $ref: "#/components/schemas/Number" }
        amount: { $ref: "#/components/schemas/Amount" }
        reference: { $ref: "#/components/schemas/Reference" }
        remittance: { $ref: "#/components/schemas/Remittance" }
        position: { $ref: "#/components/schemas/Number" }
        time: { $ref: "#/components/schemas/Time" }
    Opening:
      description: If it is `done`, the accounts are the `count` numbers from `account` on.
      type: object
      required: [id, status, count, reference, position, time]
      properties:
        id: { $ref: "#/components/schemas/Number" }
        status: { enum: [done, declined] }
        reason: { $ref: "#/components/schemas/Reason" }
        account: { $ref: "#/components/schemas/Number" }
        count: { $ref: "#/components/schemas/Number" }
        reference: { $ref: "#/components/schemas/Reference" }
        position: { $ref: "#/components/schemas/Number" }
        time: { $ref: "#/components/schemas/Time" }
    StateChange:
      description: If it is `done`, the account got that `state`.
      type: object
      required: [id, status, account, state, position, time]
      properties:
        id: { $ref: "#/components/schemas/Number" }
        status: { enum: [done, declined] }
        reason: { $ref: "#/components/schemas/Reason" }
        account: { $ref: "#/components/schemas/Number" }
        state: { $ref: "#/components/schemas/AccountState" }
        position: { $ref: "#/components/schemas/Number" }
        time: { $ref: "#/components/schemas/Time" }
    Discarded:
      description: >
        Nothing has moved for this transfer, and nothing will. `id` and `position` are those of the entry that cancelled its key.
        The unpaid rest of a batch from before the upgrade to format 3 keeps its old `id`, and has the `position` of the batch's last entry.
      type: object
      required: [id, status, position, detail]
      properties:
        id: { $ref: "#/components/schemas/Id" }
        status: { const: discarded }
        position: { $ref: "#/components/schemas/Number" }
        time: { $ref: "#/components/schemas/Time" }
        detail: { type: string }
    Unknown:
      description: It may have settled, or yet settle.
      type: object
      required: [id, status, detail]
      properties:
        id: { $ref: "#/components/schemas/Id" }
        status: { const: unknown }
        detail: { type: string }

    Instant:
      description: A day in UTC, which means its start, or a time of RFC 3339.
      type: string
      pattern: "^[0-9]{4}-[0-9]{2}-[0-9]{2}(T[0-9]{2}:[0-9]{2}:[0-9]{2}(\\.[0-9]+)?(Z|[+-][0-9]{2}:[0-9]{2}))?$"
    Balance:
      description: After exactly the journal's entries below `position`. It is no older than the request.
      type: object
      required: [account, balance, reserved, available, state, position]
      properties:
        account: { $ref: "#/components/schemas/Number" }
        balance: { $ref: "#/components/schemas/Number", description: It includes what is reserved. }
        reserved: { $ref: "#/components/schemas/Number" }
        available: { $ref: "#/components/schemas/Number" }
        state: { $ref: "#/components/schemas/AccountState" }
        position: { $ref: "#/components/schemas/Number" }
    PastBalance:
      description: After every event that is dated before `at`.
      type: object
      required: [account, balance, at, final]
      properties:
        account: { $ref: "#/components/schemas/Number" }
        balance: { $ref: "#/components/schemas/Number" }
        at: { $ref: "#/components/schemas/Time" }
        final: { type: boolean, description: "False if the time has not come. `at` is then the present." }
    StatementPage:
      description: On every page, `balance` and `position` are those of the moment.
      type: object
      required: [account, balance, position, transfers]
      properties:
        account: { $ref: "#/components/schemas/Number" }
        balance: { $ref: "#/components/schemas/Number" }
        position: { $ref: "#/components/schemas/Number" }
        transfers: { type: array, items: { $ref: "#/components/schemas/StatementLine" } }
        next_cursor: { type: string, description: Missing on the last page. }
    PeriodStatement:
      description: The opening balance plus the credits less the debits is the closing balance. Every page has the same ones, for the whole period.
      type: object
      required: [statement_id, account, member, from, to, final, opening_balance, credits, debits, closing_balance, entries]
      properties:
        statement_id: { type: string, description: The same at every gateway once it is final. }
        account: { $ref: "#/components/schemas/Number" }
        member: { $ref: "#/components/schemas/Member" }
        window: { $ref: "#/components/schemas/Number" }
        from: { $ref: "#/components/schemas/Time" }
        to: { $ref: "#/components/schemas/Time" }
        final: { type: boolean, description: "False if the period has not ended. `to` is then the time of the first page." }
        opening_balance: { $ref: "#/components/schemas/Number" }
        credits: { $ref: "#/components/schemas/Total", description: With funding and payments within your member. }
        debits: { $ref: "#/components/schemas/Total", description: With defunding and payments within your member. }
        closing_balance: { $ref: "#/components/schemas/Number" }
        entries: { type: array, items: { $ref: "#/components/schemas/Event" }, description: Each has `change` and `balance`. }
        next_cursor: { type: string, description: Missing on the last page. }

    StatementLine:
      description: It has `gateway` (the book) and `id` only if your member made the call, or it is from before the upgrade to format 3.
      type: object
      required: [time, debit, credit, amount, reference, position]
      properties:
        gateway: { type: integer }
        id: { $ref: "#/components/schemas/Number" }
        time: { $ref: "#/components/schemas/Time" }
        type: { enum: [transfer, capture, return], description: It is absent for a transfer. }
        debit: { $ref: "#/components/schemas/Number" }
        credit: { $ref: "#/components/schemas/Number" }
        amount: { $ref: "#/components/schemas/Amount" }
        reference: { $ref: "#/components/schemas/Reference" }
        credit_member: { $ref: "#/components/schemas/Member" }
        end_to_end_id: { $ref: "#/components/schemas/EndToEndId" }
        remittance: { $ref: "#/components/schemas/Remittance" }
        hold: { $ref: "#/components/schemas/Number" }
        original: { $ref: "#/components/schemas/Number" }
        false_original: { $ref: "#/components/schemas/Number", description: "Its payer called this a return of that position, which does not agree. It is shown as a transfer." }
        unchecked: { const: true, description: "A return or an answer whose original could not be read in time, or whose signer has made many false claims; or a payment whose envelope key this gateway could not read. Read that entry alone." }
        creditor: { $ref: "#/components/schemas/Creditor" }
        debtor: { $ref: "#/components/schemas/Party" }
        envelope: { $ref: "#/components/schemas/Unreadable" }
        wait: { $ref: "#/components/schemas/Number" }
        payment: { $ref: "#/components/schemas/Number" }
        code: { type: string }
        position: { $ref: "#/components/schemas/Number" }

    Event:
      description: |
        An entry that names your member. Only the caller's member gets `gateway` (the book), `id`, `signer`, and declines. One about two accounts
        that is not declined has `debit_member` and `credit_member`. Skip a type that you do not know, but stop at `unknown`: that takes
        a later gateway. A payment by routing number is a `transfer` with a `creditor`, and an offer is a `hold` with that and a `wait`.
        The `capture` or `void` that answers an offer has its position as `payment`, and repeats its texts.

        | `type` | `status`, unless declined | Has |
        |---|---|---|
        | `transfer` | `settled` | `debit`, `credit`, `amount`, `reference`, and any texts |
        | `hold` | `pending` | those, `pending`, `timeout` and `expires_at` |
        | `capture`; `void`, `expiry` | `settled`; `done` | `hold`, `debit`, `credit`, `amount` |
        | `return` | `settled` | `original`, `code`, `debit`, `credit`, `amount`, `reference` |
        | `funding`, `defunding` | `done` | `account`, `amount`, `reference` |
        | `opening`; `account_state` | `done` | `account`, and `count`; or `state` |
        | `cancellation` | `discarded` | |
        | `void_ids` | `done` | `count` ids of the book `gateway`, from `id` on, which a recovery has skipped |
        | `admission`; `revocation` | `done` | `gateway`, and for the first its `public_key`, with any `rights` and `max_paid` |
        | `listing` | `done` | `member`, `name`, `routing`, `inbox`, `envelope_key`, `inbox_only` |
        | `limits` | `done` | those of `net_debit_cap`, `max_accounts`, `max_holds` and `max_returns` that were set |
        | `member_added`, `suspension`, `resumption` | `done` | |
        | `window` | `done` | `window`, `paid`, `received`, `net`, `funded`, `defunded` |
      type: object
      required: [sequence, position, time, type, status]
      properties:
        sequence: { $ref: "#/components/schemas/Number" }
        position: { $ref: "#/components/schemas/Number" }
        time: { $ref: "#/components/schemas/Time" }
        type: { type: string }
        status: { enum: [settled, pending, done, declined, discarded] }
        reason: { $ref: "#/components/schemas/Reason" }
        detail: { type: string }
        gateway: { type: integer }
        signer: { type: integer, description: The gateway whose key signed the call. }
        id: { $ref: "#/components/schemas/Number" }
        debit: { $ref: "#/components/schemas/Number" }
        credit: { $ref: "#/components/schemas/Number" }
        amount: { $ref: "#/components/schemas/Number" }
        reference: { $ref: "#/components/schemas/Reference" }
        debit_member: { $ref: "#/components/schemas/Member" }
        credit_member: { $ref: "#/components/schemas/Member" }
        end_to_end_id: { $ref: "#/components/schemas/EndToEndId" }
        remittance: { $ref: "#/components/schemas/Remittance" }
        pending: { const: true }
        timeout: { $ref: "#/components/schemas/Number" }
        expires_at: { $ref: "#/components/schemas/Time" }
        hold: { $ref: "#/components/schemas/Number" }
        original: { $ref: "#/components/schemas/Number" }
        false_original: { $ref: "#/components/schemas/Number", description: "Its payer called this a return of that position, which does not agree. It is shown as a transfer." }
        unchecked: { const: true, description: "A return or an answer whose original could not be read in time, or whose signer has made many false claims; or a payment whose envelope key this gateway could not read. Read that entry alone." }
        creditor: { $ref: "#/components/schemas/Creditor" }
        debtor: { $ref: "#/components/schemas/Party" }
        envelope: { $ref: "#/components/schemas/Unreadable" }
        wait: { $ref: "#/components/schemas/Number" }
        payment: { $ref: "#/components/schemas/Number" }
        code: { type: string }
        account: { $ref: "#/components/schemas/Number" }
        count: { $ref: "#/components/schemas/Number" }
        state: { $ref: "#/components/schemas/AccountState" }
        public_key: { type: string, pattern: "^[0-9a-f]{64}$" }
        rights: { $ref: "#/components/schemas/Rights" }
        max_paid: { $ref: "#/components/schemas/Number" }
        member: { $ref: "#/components/schemas/Member" }
        name: { $ref: "#/components/schemas/Name" }
        routing: { $ref: "#/components/schemas/Routing" }
        inbox: { $ref: "#/components/schemas/Number" }
        envelope_key: { type: string, pattern: "^[0-9a-f]{64}$" }
        inbox_only: { type: boolean }
        net_debit_cap: { oneOf: [{ $ref: "#/components/schemas/Number" }, { type: "null" }] }
        max_accounts: { $ref: "#/components/schemas/Number" }
        max_holds: { $ref: "#/components/schemas/Number" }
        max_returns: { $ref: "#/components/schemas/Number" }
        window: { $ref: "#/components/schemas/Number" }
        paid: { $ref: "#/components/schemas/Total" }
        received: { $ref: "#/components/schemas/Total" }
        net: { $ref: "#/components/schemas/Sum" }
        funded: { $ref: "#/components/schemas/Sum" }
        defunded: { $ref: "#/components/schemas/Sum" }
        end: { $ref: "#/components/schemas/Event", description: "In a search: the capture, void or expiry that ended this hold." }
        returns: { type: array, items: { $ref: "#/components/schemas/Event" }, description: "In a search: the first 10 returns of this payment, or of its `end`." }
        more_returns: { const: true, description: Find them all by `original`. }
        change: { $ref: "#/components/schemas/Sum", description: "In a period's statement: what it did to the account's balance." }
        balance: { $ref: "#/components/schemas/Number", description: "In a period's statement: the balance after it." }
    Total:
      description: In a window, of payments to or from other members.
      type: object
      required: [count, sum]
      properties:
        count: { $ref: "#/components/schemas/Number" }
        sum: { $ref: "#/components/schemas/Sum" }

    Problem:
      description: RFC 9457.
      type: object
      required: [type, title, status, detail]
      properties:
        type:
          enum:
            - urn:keelhold:problem:bad-http                # 400
            - urn:keelhold:problem:bad-json                # 400
            - urn:keelhold:problem:bad-parameter           # 400
            - urn:keelhold:problem:bad-header              # 400
            - urn:keelhold:problem:bad-idempotency-key     # 400
            - urn:keelhold:problem:unauthorized            # 401
            - urn:keelhold:problem:forbidden               # 403
            - urn:keelhold:problem:no-right                # 403
            - urn:keelhold:problem:not-found               # 404
            - urn:keelhold:problem:wrong-method            # 405
            - urn:keelhold:problem:already-decided         # 409
            - urn:keelhold:problem:cursor-lost             # 409
            - urn:keelhold:problem:too-large               # 413, or 431 for headers
            - urn:keelhold:problem:wrong-media-type        # 415
            - urn:keelhold:problem:wrong-host              # 421
            - urn:keelhold:problem:wrong-gateway           # 421
            - urn:keelhold:problem:no-index                # 421
            - urn:keelhold:problem:bad-field               # 422
            - urn:keelhold:problem:bad-file                # 422
            - urn:keelhold:problem:idempotency-key-reused  # 422
            - urn:keelhold:problem:ledger-version          # 422
            - urn:keelhold:problem:not-listed              # 422
            - urn:keelhold:problem:unavailable             # 503
            - urn:keelhold:problem:idempotency-key-dated-ahead  # 503
            - urn:keelhold:problem:outbox-unsafe           # 503
            - urn:keelhold:problem:no-envelope-key         # 503
        title: { type: string }
        status: { type: integer }
        detail: { type: string, description: What to change. }
        pointer: { type: string, description: "The part of the body that is at fault, as `#/transfers/3/amount`." }
        final:
          const: true
          description: "No copy of this request can ever execute. On a return's 404 and on `bad-file`; `bad-field` and `idempotency-key-reused` always mean that."
