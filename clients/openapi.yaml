openapi: 3.1.0
info:
  title: Keelhold gateway
  version: "1"
  description: |
    What `keelhold gateway` serves. It has verified every answer against the signatures of f + 1 seats.

    **Only a transfer's `status` says what became of it.** After `unknown`, a 5xx or a lost connection, send
    the same request again with the same `Idempotency-Key`, to the same gateway. Name that gateway in
    `Keelhold-Gateway`, so that no other can take the retry for a new payment.

    Every 64-bit number is a string of decimal digits. Amounts are in minor units.

    Nothing that could change a request's meaning is ignored. A query parameter that is unknown, empty or repeated is a 400
    `bad-parameter`. An unknown `Keelhold-` header, or `If-Match` or `X-HTTP-Method-Override` on a POST, is a 400 `bad-header`.
    An unknown field, or a body on a GET, is a 422 `bad-field`. A compressed body is a 415. Every GET also takes HEAD.
servers:
  - url: http://127.0.0.1:8470
security:
  - {}
  - token: []

paths:
  /v1/transfers:
    post:
      operationId: transfer
      summary: Move money, at most once for each key
      parameters:
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/Gateway"
      requestBody:
        required: true
        content:
          application/json:
            schema: { $ref: "#/components/schemas/Payment" }
            example: { debit: "0", credit: "1", amount: "2500", reference: rent }
      responses:
        "200": { $ref: "#/components/responses/Final" }
        "202": { $ref: "#/components/responses/Unknown" }
        4XX: { $ref: "#/components/responses/Refused" }
        "503": { $ref: "#/components/responses/Unavailable" }

  /v1/batches:
    post:
      operationId: batch
      summary: Make many transfers under one key
      description: They execute in order, also if they are held back and released together. Each has its own verdict, so some may settle while others are declined.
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
                additionalProperties: false
                required: [transfers]
                properties:
                  transfers: { type: array, items: { $ref: "#/components/schemas/Final" } }
        "202":
          description: Some outcomes are unknown or held. Send the whole batch again with the same key.
          headers:
            Idempotent-Replayed: { $ref: "#/components/headers/Replayed" }
            Retry-After: { $ref: "#/components/headers/RetryAfter" }
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [transfers]
                properties:
                  transfers:
                    type: array
                    contains: { $ref: "#/components/schemas/Unknown" }
                    items:
                      oneOf:
                        - $ref: "#/components/schemas/Final"
                        - $ref: "#/components/schemas/Unknown"
        4XX: { $ref: "#/components/responses/Refused" }
        "503": { $ref: "#/components/responses/Unavailable" }

  /v1/transfers/{id}:
    get:
      operationId: lookUp
      summary: Look up one of this gateway's transfers, of any age
      description: It asks the cluster, and in doubt says `unknown`. A 404 means that the ledger has no id as high so far.
      parameters:
        - $ref: "#/components/parameters/Id"
        - $ref: "#/components/parameters/Gateway"
      responses:
        "200": { $ref: "#/components/responses/Final" }
        "202": { $ref: "#/components/responses/Unknown" }
        4XX: { $ref: "#/components/responses/Refused" }

  /v1/transfers/{id}/receipt:
    get:
      operationId: receipt
      summary: Fetch a fresh proof of its verdict
      description: Anyone with the genesis file can verify it offline, until it expires within 20 minutes. A 404 means that it has no verdict so far.
      parameters:
        - $ref: "#/components/parameters/Id"
        - $ref: "#/components/parameters/Gateway"
      responses:
        "200":
          description: The receipt.
          content:
            text/plain:
              schema: { type: string, pattern: "^keelhold-receipt-1:[0-9a-f]+\\n$" }
        4XX: { $ref: "#/components/responses/Refused" }
        "503": { $ref: "#/components/responses/Unavailable" }

  /v1/accounts/{account}/balance:
    get:
      operationId: balance
      summary: Read an account of this gateway's institution
      parameters:
        - $ref: "#/components/parameters/Account"
      responses:
        "200":
          description: The balance after exactly the journal's entries below `position`. It is no older than the request.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [account, balance, position]
                properties:
                  account: { $ref: "#/components/schemas/Number" }
                  balance: { $ref: "#/components/schemas/Number" }
                  position: { $ref: "#/components/schemas/Number" }
        4XX: { $ref: "#/components/responses/Refused" }
        "503": { $ref: "#/components/responses/Unavailable" }

  /v1/accounts/{account}/statement:
    get:
      operationId: statement
      summary: List its settled transfers, newest first
      parameters:
        - $ref: "#/components/parameters/Account"
        - { name: limit, in: query, schema: { type: integer, minimum: 1, maximum: 1000, default: 50 } }
        - { name: cursor, in: query, schema: { type: string }, description: The last page's `next_cursor`. }
      responses:
        "200":
          description: One page. On every page, `balance` and `position` are those of the moment.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [account, balance, position, transfers]
                properties:
                  account: { $ref: "#/components/schemas/Number" }
                  balance: { $ref: "#/components/schemas/Number" }
                  position: { $ref: "#/components/schemas/Number" }
                  transfers: { type: array, items: { $ref: "#/components/schemas/StatementLine" } }
                  next_cursor: { type: string, description: Missing on the last page. }
        4XX: { $ref: "#/components/responses/Refused" }
        "503": { $ref: "#/components/responses/Unavailable" }

  /v1/health:
    get:
      operationId: health
      summary: Have the cluster execute a read, and check that this gateway may still pay
      description: >
        It fails too while a payment of this gateway has waited for about 5 s, and doors refuse it. With no payment
        waiting, the gateway cannot know of that.
      responses:
        "200":
          description: It did.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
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
      description: New for each payment, and the same for every retry of it. It is remembered for 30 days, and for ever if its payment is held back. Every character counts, quotation marks too.
      schema: { type: string, pattern: "^[!-~]{1,255}$" }
    Gateway:
      name: Keelhold-Gateway
      in: header
      required: true
      description: >
        The number of the gateway that the request is meant for. Any other answers 421 and does nothing, on every
        path. Store it with the key, and never change it. Payments, look-ups and receipts without it get a 421 too,
        except at one gateway of each member in a trial directory that `keelhold up` has made.
      schema: { type: string, pattern: "^(0|[1-9][0-9]{0,9})$" }
    Id: { name: id, in: path, required: true, schema: { $ref: "#/components/schemas/Id" } }
    Account: { name: account, in: path, required: true, schema: { $ref: "#/components/schemas/Number" } }

  headers:
    Replayed:
      description: An earlier request had this key, so this one paid nothing anew.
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
      description: No verdict came in time. This is no failure, and the gateway keeps trying. Or the payment is held back.
      headers:
        Idempotent-Replayed: { $ref: "#/components/headers/Replayed" }
        Retry-After: { $ref: "#/components/headers/RetryAfter" }
      content:
        application/json:
          schema: { $ref: "#/components/schemas/Unknown" }
    Refused:
      description: >
        This attempt did nothing, and `detail` says what to change. An earlier attempt may have paid, also one that a proxy made
        unseen, so keep the key.
      content:
        application/problem+json:
          schema: { $ref: "#/components/schemas/Problem" }
    Unavailable:
      description: >
        Send it again later, as it is. This attempt did nothing, unless `detail` says that the outcome is unknown. `outbox-unsafe` lasts until the gateway's owner has
        done what `detail` says: the outbox is damaged or lacks payments that the ledger has, or no ids are left.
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
        Until it has a verdict, an id is one word with its origin, as `17-8812`, and stands for that one payment.
        A bare id is told only with its verdict, and always means the ledger's entry.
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

    Payment:
      type: object
      additionalProperties: false
      required: [debit, credit, amount]
      properties:
        debit: { $ref: "#/components/schemas/Number" }
        credit: { $ref: "#/components/schemas/Number" }
        amount: { $ref: "#/components/schemas/Amount" }
        reference:
          description: "`null` counts as absent."
          oneOf: [{ $ref: "#/components/schemas/Reference" }, { type: "null" }]

    Final:
      oneOf:
        - $ref: "#/components/schemas/Settled"
        - $ref: "#/components/schemas/Declined"
        - $ref: "#/components/schemas/Discarded"
    Settled:
      description: The money moved.
      type: object
      additionalProperties: false
      required: [id, status, debit, credit, amount, reference, position]
      properties:
        id: { $ref: "#/components/schemas/Number" }
        status: { const: settled }
        debit: { $ref: "#/components/schemas/Number" }
        credit: { $ref: "#/components/schemas/Number" }
        amount: { $ref: "#/components/schemas/Amount" }
        reference: { $ref: "#/components/schemas/Reference" }
        position: { $ref: "#/components/schemas/Number" }
    Declined:
      description: Nothing moved. The same key gets the same decline, even once the account has the money.
      type: object
      additionalProperties: false
      required: [id, status, reason, debit, credit, amount, reference, position]
      properties:
        id: { $ref: "#/components/schemas/Number" }
        status: { const: declined }
        reason:
          description: >
            `invalid`: an unknown account, or debit and credit are the same.
            `forbidden`: the debit account is another institution's.
          enum: [invalid, forbidden, insufficient_funds]
        debit: { $ref: "#/components/schemas/Number" }
        credit: { $ref: "#/components/schemas/Number" }
        amount: { $ref: "#/components/schemas/Number" }
        reference: { $ref: "#/components/schemas/Reference" }
        position: { $ref: "#/components/schemas/Number" }
    Discarded:
      description: >
        It was held back and given up, by an entry with the amount 0. Nothing has moved under its key, and nothing will.
      type: object
      additionalProperties: false
      required: [id, status, position, detail]
      properties:
        id: { $ref: "#/components/schemas/Number" }
        status: { const: discarded }
        position: { $ref: "#/components/schemas/Number" }
        detail: { type: string }
    Unknown:
      description: >
        `unknown`: it may have settled, or yet settle. `held`: nothing has moved under this id, though another
        copy of the outbox may have paid it. It was taken in before the gateway learned that it was admitted anew or that
        the cluster was recovered, or another program spent its id. It waits for `keelhold outbox release` or `discard`.
      type: object
      additionalProperties: false
      required: [id, status, detail]
      properties:
        id: { $ref: "#/components/schemas/Id" }
        status: { enum: [unknown, held] }
        detail: { type: string }

    StatementLine:
      type: object
      additionalProperties: false
      required: [gateway, id, time, debit, credit, amount, reference, position]
      properties:
        gateway: { type: integer }
        id: { $ref: "#/components/schemas/Number" }
        time: { type: string, format: date-time }
        debit: { $ref: "#/components/schemas/Number" }
        credit: { $ref: "#/components/schemas/Number" }
        amount: { $ref: "#/components/schemas/Amount" }
        reference: { $ref: "#/components/schemas/Reference" }
        position: { $ref: "#/components/schemas/Number" }

    Problem:
      description: RFC 9457.
      type: object
      additionalProperties: false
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
            - urn:keelhold:problem:not-found               # 404
            - urn:keelhold:problem:wrong-method            # 405
            - urn:keelhold:problem:too-large               # 413
            - urn:keelhold:problem:wrong-media-type        # 415
            - urn:keelhold:problem:wrong-host              # 421
            - urn:keelhold:problem:wrong-gateway           # 421
            - urn:keelhold:problem:bad-field               # 422
            - urn:keelhold:problem:idempotency-key-reused  # 422
            - urn:keelhold:problem:unavailable             # 503
            - urn:keelhold:problem:outbox-unsafe           # 503
        title: { type: string }
        status: { type: integer }
        detail: { type: string, description: What to change. }
        pointer: { type: string, description: "The part of the body that is at fault, as `#/transfers/3/amount`." }
