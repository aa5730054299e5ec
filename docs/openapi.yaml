openapi: 3.1.0
info:
  title: BatonDB HTTP API
  version: "1"
  description: >-
    Every server serves this API for its own cluster. http.md has the rules for retries and the limits.
    Keys in a path are percent-encoded UTF-8. A precondition or a Baton header that an operation does not list, gets 400.
  license: {name: Apache-2.0, identifier: Apache-2.0}
servers:
  - {url: "http://127.0.0.1:7101", description: The first server of "baton local up"}
security:
  - {}
  - clientCertificate: []
paths:
  /v1/tables:
    get:
      operationId: listTables
      summary: Lists the tables.
      responses:
        "200":
          description: All tables.
          content:
            application/json:
              schema:
                type: object
                required: [tables]
                properties:
                  tables: {type: array, items: {$ref: "#/components/schemas/Table"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/tables/{table}:
    parameters:
      - $ref: "#/components/parameters/table"
    get:
      operationId: getTable
      summary: Describes a table.
      responses:
        "200": {$ref: "#/components/responses/Table"}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: createTable
      summary: Creates a table, unless it exists with the same schema.
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/TableSchema"}
      responses:
        "200": {$ref: "#/components/responses/Table"}
        default: {$ref: "#/components/responses/Error"}
  /v1/tables/{table}/rows:
    parameters:
      - $ref: "#/components/parameters/table"
    get:
      operationId: scanTable
      summary: Reads a page of the whole table, in hash order.
      parameters:
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/pageToken"
        - $ref: "#/components/parameters/consistency"
      responses:
        "200": {$ref: "#/components/responses/Page"}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: putRows
      summary: Replaces one row, or each row of an array. An array is atomic only with atomic=true, and takes no condition.
      parameters:
        - name: atomic
          in: query
          description: Writes all rows or none, and returns one receipt. They need one partition key, and at most 1 MiB together.
          schema: {type: boolean, default: false}
        - $ref: "#/components/parameters/epoch"
        - $ref: "#/components/parameters/producer"
        - $ref: "#/components/parameters/sequence"
        - $ref: "#/components/parameters/ifMatch"
        - $ref: "#/components/parameters/ifNoneMatch"
        - $ref: "#/components/parameters/ifColumns"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              oneOf:
                - $ref: "#/components/schemas/Row"
                - {type: array, maxItems: 100000, items: {$ref: "#/components/schemas/Row"}}
      responses:
        "200":
          description: Every row is saved.
          headers: {ETag: {$ref: "#/components/headers/ETag"}}
          content:
            application/json:
              schema:
                oneOf:
                  - $ref: "#/components/schemas/Receipt"
                  - {type: array, items: {$ref: "#/components/schemas/Receipt"}}
        "207":
          description: A receipt or an error for each row of the array.
          content:
            application/json:
              schema:
                type: array
                items:
                  oneOf:
                    - $ref: "#/components/schemas/Receipt"
                    - $ref: "#/components/schemas/Error"
        "412": {$ref: "#/components/responses/FailedCondition"}
        default: {$ref: "#/components/responses/Error"}
    patch:
      operationId: patchRow
      summary: Sets the given columns of one row, and keeps the others. A missing row is created.
      parameters:
        - $ref: "#/components/parameters/epoch"
        - $ref: "#/components/parameters/producer"
        - $ref: "#/components/parameters/sequence"
        - $ref: "#/components/parameters/ifMatch"
        - $ref: "#/components/parameters/ifNoneMatch"
        - $ref: "#/components/parameters/ifColumns"
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: "#/components/schemas/Row"}}
          application/merge-patch+json: {schema: {$ref: "#/components/schemas/Row"}}
      responses:
        "200": {$ref: "#/components/responses/Receipt"}
        "412": {$ref: "#/components/responses/FailedCondition"}
        default: {$ref: "#/components/responses/Error"}
  /v1/tables/{table}/rows/{partitionKey}:
    parameters:
      - $ref: "#/components/parameters/table"
      - $ref: "#/components/parameters/partitionKey"
    get:
      operationId: queryRows
      summary: Reads a page of one partition key's rows, in sort key order.
      parameters:
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/to"
        - $ref: "#/components/parameters/reverse"
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/pageToken"
        - $ref: "#/components/parameters/consistency"
      responses:
        "200": {$ref: "#/components/responses/Page"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: deleteRowWithoutSortKey
      summary: Deletes a row of a table that has no sort key.
      parameters:
        - $ref: "#/components/parameters/epoch"
        - $ref: "#/components/parameters/producer"
        - $ref: "#/components/parameters/sequence"
        - $ref: "#/components/parameters/ifMatch"
        - $ref: "#/components/parameters/ifNoneMatch"
        - $ref: "#/components/parameters/ifColumns"
      responses:
        "200": {$ref: "#/components/responses/Receipt"}
        "412": {$ref: "#/components/responses/FailedCondition"}
        default: {$ref: "#/components/responses/Error"}
  /v1/tables/{table}/rows/{partitionKey}/{sortKey}:
    parameters:
      - $ref: "#/components/parameters/table"
      - $ref: "#/components/parameters/partitionKey"
      - name: sortKey
        in: path
        required: true
        description: One path segment per sort key column, which OpenAPI cannot express for more than one.
        schema: {type: string}
    get:
      operationId: getRow
      summary: Reads a page with the row that has this key, or with none. If the path has only a partition key of several columns, it is queryRows, and only then takes the range parameters.
      parameters:
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/to"
        - $ref: "#/components/parameters/reverse"
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/pageToken"
        - $ref: "#/components/parameters/consistency"
      responses:
        "200": {$ref: "#/components/responses/Page"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: deleteRow
      summary: Deletes a row.
      parameters:
        - $ref: "#/components/parameters/epoch"
        - $ref: "#/components/parameters/producer"
        - $ref: "#/components/parameters/sequence"
        - $ref: "#/components/parameters/ifMatch"
        - $ref: "#/components/parameters/ifNoneMatch"
        - $ref: "#/components/parameters/ifColumns"
      responses:
        "200": {$ref: "#/components/responses/Receipt"}
        "412": {$ref: "#/components/responses/FailedCondition"}
        default: {$ref: "#/components/responses/Error"}
  /v1/tables/{table}/ranges/{partitionKey}:
    parameters:
      - $ref: "#/components/parameters/table"
      - $ref: "#/components/parameters/partitionKey"
    delete:
      operationId: deleteRange
      summary: Deletes the rows of one partition key, or a range of them, in one write.
      parameters:
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/to"
        - $ref: "#/components/parameters/epoch"
        - $ref: "#/components/parameters/producer"
        - $ref: "#/components/parameters/sequence"
      responses:
        "200": {$ref: "#/components/responses/Receipt"}
        default: {$ref: "#/components/responses/Error"}
  /v1/tables/{table}/queries:
    parameters:
      - $ref: "#/components/parameters/table"
    post:
      operationId: queryKeys
      summary: Reads one page for each partition key. The parameters apply to each key, and a page's token continues queryRows of its key.
      parameters:
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/to"
        - $ref: "#/components/parameters/reverse"
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/consistency"
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: array, maxItems: 1000, items: {type: [string, number, boolean, array], description: An array for a key of several columns.}}
      responses:
        "200":
          description: A page for each key, in the order of the keys.
          content:
            application/json:
              schema: {type: array, items: {$ref: "#/components/schemas/Page"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/tables/{table}/changes:
    parameters:
      - $ref: "#/components/parameters/table"
    get:
      operationId: readChanges
      summary: Reads the next page of the table's change feed. 409 means that the cursor can never be continued.
      parameters:
        - {name: cursor, in: query, description: "That of the previous page.", schema: {type: string}}
        - {name: start, in: query, description: "Where to begin without a cursor.", schema: {type: string, enum: [oldest, latest, copy], default: oldest}}
        - {name: share, in: query, description: "One of equal ranges of partitions, as in 0/4.", schema: {type: string}}
        - {name: wait, in: query, description: "How long to wait while there is no change, up to 20s.", schema: {type: string, default: 0s}}
      responses:
        "200":
          description: The changes, in order within each partition.
          content:
            application/json:
              schema:
                type: object
                required: [changes, cursor, caughtUp]
                properties:
                  cursor: {type: string}
                  caughtUp: {type: boolean}
                  changes:
                    type: array
                    items:
                      type: object
                      required: [operation, row, partition, position, version]
                      properties:
                        operation: {type: string, enum: [put, delete, deleteRange]}
                        row: {type: object}
                        from: {type: array, items: {}}
                        to: {type: array, items: {}}
                        after: {type: array, items: {}, description: "In place of from, if the start is exclusive."}
                        through: {type: array, items: {}, description: "In place of to, if the end is inclusive."}
                        partition: {type: integer}
                        position: {type: integer, format: int64}
                        version: {type: integer, format: int64}
        default: {$ref: "#/components/responses/Error"}
  /v1/tables/{table}/loads/{loadId}:
    parameters:
      - $ref: "#/components/parameters/table"
      - $ref: "#/components/parameters/loadId"
    get:
      operationId: getLoadProgress
      summary: Reports the saved and the replicated chunks of a load.
      responses:
        "200": {$ref: "#/components/responses/LoadProgress"}
        default: {$ref: "#/components/responses/Error"}
  /v1/tables/{table}/loads/{loadId}/chunks/{n}:
    parameters:
      - $ref: "#/components/parameters/table"
      - $ref: "#/components/parameters/loadId"
      - {name: n, in: path, required: true, schema: {type: integer, minimum: 1, maximum: 1000000}}
    put:
      operationId: putChunk
      summary: Saves one chunk. The first opens the load. After SEQUENCE_GAP, continue from nextChunk.
      parameters:
        - name: allowMissingColumns
          in: query
          description: Accepts a CSV header without some of the table's columns, which become null.
          schema: {type: boolean, default: false}
        - name: blobFormat
          in: query
          description: How blobs are written. With auto, a value that may be either is refused.
          schema: {type: string, enum: [auto, base64, hex], default: auto}
        - name: columns
          in: query
          description: The comma-separated names of the fields of CSV without a header.
          schema: {type: string}
        - name: dialect
          in: query
          description: The program that wrote the rows. Without it, a value that depends on that is refused.
          schema: {type: string, enum: [rfc4180, postgresql, cqlsh, cqlsh-legacy, dsbulk]}
        - name: timeFormat
          in: query
          description: The form of timestamps, such as epoch-seconds, or a pattern with an offset.
          schema: {type: string}
        - name: truncateTimestamps
          in: query
          description: Truncates key timestamps to microseconds, instead of refusing finer ones.
          schema: {type: boolean, default: false}
        - $ref: "#/components/parameters/epoch"
      requestBody:
        required: true
        content:
          text/csv: {schema: {type: string}}
          application/x-ndjson: {schema: {type: string}}
      responses:
        "200":
          description: The whole chunk is saved.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/SavedChunk"}
        default: {$ref: "#/components/responses/Error"}
  /v1/tables/{table}/loads/{loadId}/complete:
    parameters:
      - $ref: "#/components/parameters/table"
      - $ref: "#/components/parameters/loadId"
    post:
      operationId: completeLoad
      summary: Closes a load. It does not wait for the Standby.
      parameters:
        - name: chunkCount
          in: query
          description: The number of chunks sent. A missing one gives SEQUENCE_GAP.
          schema: {type: integer, minimum: 0, maximum: 1000000}
        - $ref: "#/components/parameters/epoch"
      responses:
        "200": {$ref: "#/components/responses/LoadProgress"}
        default: {$ref: "#/components/responses/Error"}
  /v1/status:
    get:
      operationId: getStatus
      summary: Reports the roles, servers, lag, links and loads, as "baton status --json" does.
      responses:
        "200":
          description: The status. It has more fields than those listed.
          content:
            application/json:
              schema:
                type: object
                required: [epoch, clusters, fenced, writable, lagMillis]
                properties:
                  epoch: {type: integer, format: int64}
                  clusters:
                    type: object
                    additionalProperties: {type: object, properties: {role: {type: string}}}
                  fenced: {type: boolean}
                  writable: {type: [boolean, "null"], description: Null if this server cannot know.}
                  readiness:
                    type: object
                    properties:
                      writes: {type: string, enum: [ready, blocked, unknown]}
                      switchover: {type: string, enum: [ready, blocked, unknown]}
                      failover: {type: string, enum: [ready, atRisk, blocked, unknown]}
                      writeBlockers: {type: array, items: {type: string}}
                      failoverWarnings: {type: array, items: {type: string}}
                  problems:
                    type: array
                    items:
                      type: object
                      properties:
                        kind: {type: string}
                        cluster: {type: string}
                        server: {type: [string, "null"]}
                        partition: {type: [integer, "null"]}
                        message: {type: string}
                  roleStoreMembers:
                    type: array
                    items:
                      type: object
                      properties:
                        address: {type: string}
                        cluster: {type: [string, "null"]}
                        reachable: {type: [boolean, "null"]}
                  lagMillis: {type: [integer, "null"], format: int64}
        default: {$ref: "#/components/responses/Error"}
  /v1/performance:
    get:
      operationId: getPerformance
      summary: Returns each path's rate and p99, and each server's slowest stage, for the last five seconds.
      responses:
        "200":
          description: The JSON that the web console shows.
          content: {application/json: {}}
        default: {$ref: "#/components/responses/Error"}
  /v1/history:
    get:
      operationId: listRoleChanges
      summary: Lists the role changes.
      responses:
        "200":
          description: The JSON that the web console shows.
          content: {application/json: {}}
        default: {$ref: "#/components/responses/Error"}
  /v1/loss-reports:
    get:
      operationId: listLossReports
      summary: Lists the loss reports of forced failovers.
      responses:
        "200":
          description: The JSON that the web console shows.
          content: {application/json: {}}
        default: {$ref: "#/components/responses/Error"}
  /v1/health/active:
    get:
      operationId: checkActive
      summary: The health check of a load balancer.
      security: []
      responses:
        "200": {description: Every partition saves writes through this server.}
        "207": {description: Only writablePartitionCount of the partitionCount partitions do.}
        "503": {$ref: "#/components/responses/Error"}
  /v1/health/ready:
    get:
      operationId: checkReady
      summary: The health check of a rolling restart.
      security: []
      responses:
        "200": {description: This server has caught up.}
        "503": {$ref: "#/components/responses/Error"}
components:
  securitySchemes:
    clientCertificate: {type: mutualTLS, description: Required if the servers use TLS.}
  parameters:
    table: {name: table, in: path, required: true, schema: {type: string}}
    partitionKey: {name: partitionKey, in: path, required: true, description: One path segment per column., schema: {type: string}}
    loadId: {name: loadId, in: path, required: true, schema: {type: string}}
    from:
      name: from
      in: query
      description: The inclusive lower bound, with one value per leading sort key column.
      schema: {type: array, items: {type: string}}
    to:
      name: to
      in: query
      description: The exclusive upper bound, with one value per leading sort key column.
      schema: {type: array, items: {type: string}}
    reverse: {name: reverse, in: query, schema: {type: boolean, default: false}}
    limit: {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 10000, default: 1000}}
    pageToken: {name: pageToken, in: query, description: The previous page's nextPageToken., schema: {type: string}}
    consistency: {name: consistency, in: query, schema: {type: string, enum: [strong, stale], default: strong}}
    epoch:
      name: Baton-Epoch
      in: header
      description: The write is applied only in this epoch.
      schema: {type: integer, format: int64}
    producer:
      name: Baton-Producer
      in: header
      description: With Baton-Sequence, makes a retry of a write, or of a whole array, take effect once.
      schema: {type: string, maxLength: 256}
    sequence:
      name: Baton-Sequence
      in: header
      description: Increases with each new write of the producer. Used again with other content, it gets 409.
      schema: {type: integer, format: int64, minimum: 0}
    ifMatch:
      name: If-Match
      in: header
      description: One ETag, which the row must still have, or * if the row must exist.
      schema: {type: string}
    ifNoneMatch:
      name: If-None-Match
      in: header
      description: The row must be absent. It excludes the other conditions.
      schema: {type: string, enum: ["*"]}
    ifColumns:
      name: Baton-If
      in: header
      description: A JSON object with the values that non-key columns must have. An absent row has null in every column.
      schema: {type: string, examples: ['{"courier": null}']}
  headers:
    ETag:
      description: The tag of the row, if the request names one row by its whole key and that row exists.
      schema: {type: string}
  responses:
    FailedCondition:
      description: The condition has failed, with the code CONDITION_FAILED, and nothing was changed.
      headers: {ETag: {$ref: "#/components/headers/ETag"}}
      content:
        application/json:
          schema:
            allOf:
              - $ref: "#/components/schemas/Error"
              - type: object
                required: [row]
                properties:
                  row:
                    description: The current row, or null if there is none.
                    oneOf: [{$ref: "#/components/schemas/Row"}, {type: "null"}]
    Error:
      description: The request failed.
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
    Table:
      description: The table.
      content: {application/json: {schema: {$ref: "#/components/schemas/Table"}}}
    Page:
      description: A page. It may be short or empty before the end.
      headers: {ETag: {$ref: "#/components/headers/ETag"}}
      content: {application/json: {schema: {$ref: "#/components/schemas/Page"}}}
    Receipt:
      description: The write is saved.
      headers: {ETag: {$ref: "#/components/headers/ETag"}}
      content: {application/json: {schema: {$ref: "#/components/schemas/Receipt"}}}
    LoadProgress:
      description: The progress of the load.
      content: {application/json: {schema: {$ref: "#/components/schemas/LoadProgress"}}}
  schemas:
    Row:
      type: object
      description: Values by column name. A timestamp is ISO 8601, in a key with at most microseconds, a blob is base64, and an absent column is null, except in a PATCH.
      additionalProperties: {type: [string, number, boolean, "null"]}
    Column:
      type: object
      required: [name, type]
      properties:
        name: {type: string}
        type: {type: string, enum: [text, ascii, bigint, int, smallint, double, float, boolean, timestamp, date, uuid, timeuuid, blob]}
    TableSchema:
      type: object
      required: [columns, partitionKey]
      properties:
        columns: {type: array, items: {$ref: "#/components/schemas/Column"}}
        partitionKey:
          description: One column, or several as an array or with commas between them. A response has the string.
          oneOf: [{type: string}, {type: array, items: {type: string}}]
        sortKey: {type: array, items: {type: string}}
        descending: {type: array, items: {type: string}, description: The columns of sortKey whose highest value comes first.}
        ttl: {type: [string, "null"], examples: [30d]}
        ttlColumn: {type: [string, "null"]}
        versionColumn: {type: [string, "null"], description: "A timestamp column outside the key. Of two rows with one key, the one with the later value stays."}
        changeRetention: {type: [string, "null"], description: "Gives the table a change feed that keeps each change for this duration, such as 1d."}
    Table:
      allOf:
        - $ref: "#/components/schemas/TableSchema"
        - type: object
          required: [name, id]
          properties:
            name: {type: string}
            id: {type: integer}
    Receipt:
      type: object
      required: [epoch, partition, position, version]
      properties:
        epoch: {type: integer, format: int64}
        partition: {type: integer}
        position: {type: integer, format: int64}
        version: {type: integer, format: int64}
    Page:
      type: object
      required: [rows, nextPageToken, stalenessMillis]
      properties:
        rows: {type: array, items: {$ref: "#/components/schemas/Row"}}
        nextPageToken: {type: [string, "null"], description: Null on the last page.}
        stalenessMillis: {type: integer, format: int64}
    SavedChunk:
      type: object
      required: [nextChunk, rowCount, expiredRowCount]
      properties:
        nextChunk: {type: integer}
        rowCount: {type: integer}
        expiredRowCount: {type: integer, description: The rows that are already past their TTL.}
    LoadProgress:
      type: object
      required: [nextChunk, replicatedChunk]
      properties:
        nextChunk: {type: integer}
        replicatedChunk: {type: [integer, "null"], description: The last chunk that the Standby has.}
    Error:
      type: object
      required: [error, message, retryable, epoch, active]
      properties:
        error: {type: string, description: One of the codes in http.md., examples: [NOT_ACTIVE, OUTCOME_UNKNOWN]}
        message: {type: string}
        retryable: {type: boolean}
        epoch: {type: [integer, "null"], format: int64}
        active: {type: [string, "null"], description: The Active cluster.}
        nextChunk: {type: integer, description: Only with SEQUENCE_GAP.}
