openapi: 3.1.0
info:
  title: viewq
  version: 0.6.0
  summary: A replicated task-dispatch service.
  description: |
    Any node answers any request. Open a session, and give each write the header
    `Idempotency-Key: SESSION:SEQ`, counting SEQ up from 1. After a lost connection or a 429, 503,
    504 or 507, send the same request again, to any node: it is applied once, and for the retry
    window every copy gets the first answer. Never send an undecided write under a new ID.

    Any request may have the header `Viewq-Cluster: CLUSTER_ID`, which other clusters refuse.
    With `+promoted` at its end, where the id may be left out, nodes of 0.5.0 refuse it too.
    Every response has `Viewq-Map: CLUSTER_ID:VERSION`. The version rises when nodes or replicas change.
    After a site's promotion it also has `Viewq-Promoted`. Repeat that of the newest map in all later
    requests, and a node that has not heard of the promotion answers 503 for that site's zones.

    Requests refuse unknown fields, and take `null` for an absent one unless it is a payload or a
    result. Answers may gain fields. Payloads keep their digits, so parse them with care. Outside them,
    JavaScript's numbers hold every integer exactly, except for the `digest` of `beginBackup`.
  license: { name: Apache 2.0, identifier: Apache-2.0 }
servers:
  - url: /
security:
  - token: []
  - {}
tags:
  - { name: Sessions }
  - { name: Writes, description: Each is applied exactly once. }
  - { name: Reads, description: Linearizable on every node. }
  - { name: Inspection, description: "Answered by the node itself, also without a quorum." }

paths:
  /v1/zones/{zone}/sessions:
    post:
      tags: [Sessions]
      operationId: openSession
      summary: Open a session, superseding the worker's earlier one in this zone
      parameters:
        - $ref: "#/components/parameters/Zone"
        - $ref: "#/components/parameters/Payloads"
        - name: Idempotency-Key
          in: header
          description: |
            Any text. The same worker and key get the same session again, so draw a new random key
            for each opening, and keep it only for that opening's retries.
          schema: { type: string }
        - name: Viewq-Replaces
          in: header
          description: |
            The worker's `generation`, or 0 if it has no session. If it has another, the answer is
            `generation_mismatch`: send the opening again under the same key, with the `generation`
            in the error. An opening that was given up can then end no later session.
          schema: { type: integer, format: int64, minimum: 0 }
      requestBody:
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                worker: { $ref: "#/components/schemas/Name", description: Made up if absent. }
            example: { worker: robot-12 }
      responses:
        "200":
          description: The session, and what its worker holds.
          headers: { Idempotency-Key: { $ref: "#/components/headers/Echo" } }
          content:
            application/json:
              schema:
                allOf:
                  - $ref: "#/components/schemas/Written"
                  - $ref: "#/components/schemas/Holdings"
                required: [session]
                properties:
                  session: { type: string }
        default: { $ref: "#/components/responses/Error" }

  /v1/zones/{zone}/resolve:
    post:
      tags: [Sessions]
      operationId: resolve
      summary: Tell whether an operation happened, and rule it out if it has not
      parameters:
        - $ref: "#/components/parameters/Zone"
        - $ref: "#/components/parameters/OperationId"
        - $ref: "#/components/parameters/Payloads"
      requestBody: { $ref: "#/components/requestBodies/Empty" }
      responses:
        "200":
          description: If it is `done`, the original answer's status and body.
          headers: { Idempotency-Key: { $ref: "#/components/headers/Echo" } }
          content:
            application/json:
              schema:
                allOf: [$ref: "#/components/schemas/Written"]
                required: [outcome]
                properties:
                  outcome: { enum: [done, aborted] }
                  revoked: { $ref: "#/components/schemas/Revoked" }
                  status: { type: integer, format: int32 }
                  result: { type: object }
        default: { $ref: "#/components/responses/Error" }

  /v1/zones/{zone}/enqueue:
    post:
      tags: [Writes]
      operationId: enqueue
      summary: Add tasks to a queue, all in one step
      parameters:
        - $ref: "#/components/parameters/Zone"
        - name: Idempotency-Key
          in: header
          description: >-
            The operation's ID, `SESSION:SEQ`. It may be left out if every task has an `id`, and there is no
            `reopen_cancelled`. A repeat then adds nothing for as long as the ids are taken.
          schema: { type: string, pattern: '^"?.+:[0-9]+"?$' }
        - $ref: "#/components/parameters/Payloads"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [queue, tasks]
              properties:
                queue: { $ref: "#/components/schemas/Name" }
                tasks:
                  type: array
                  minItems: 1
                  maxItems: 1000
                  items: { $ref: "#/components/schemas/NewTask" }
                reopen_cancelled:
                  description: Make a new task under the id of a cancelled one.
                  type: boolean
                  default: false
            example: { queue: pick, tasks: [{ id: order-1, payload: { bin: A-17 } }] }
      responses:
        "200":
          description: One entry for each task. An id that is taken changes nothing.
          headers: { Idempotency-Key: { $ref: "#/components/headers/Echo" } }
          content:
            application/json:
              schema:
                allOf: [$ref: "#/components/schemas/Written"]
                required: [tasks]
                properties:
                  tasks:
                    type: array
                    items:
                      type: object
                      required: [id, created]
                      properties:
                        id: { type: string }
                        created: { type: boolean }
                        state:
                          description: If it was not created, the state of the task that has the id.
                          $ref: "#/components/schemas/State"
                        conflict:
                          description: >-
                            Present if that task, finished or not, has another queue, payload, locks, tag, reply_to or
                            after, or a shorter delay. Yours will then not be carried out.
                          const: true
        default: { $ref: "#/components/responses/Error" }

  /v1/zones/{zone}/claim:
    post:
      tags: [Writes]
      operationId: claim
      summary: Take tasks from queues, or one scanned task
      parameters:
        - $ref: "#/components/parameters/Zone"
        - $ref: "#/components/parameters/OperationId"
        - $ref: "#/components/parameters/Payloads"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              oneOf:
                - title: QueueClaim
                  type: object
                  additionalProperties: false
                  required: [queues]
                  properties:
                    queues: { $ref: "#/components/schemas/QueueNames" }
                    max: { $ref: "#/components/schemas/Max" }
                    lease_ms: { $ref: "#/components/schemas/Lease" }
                    wait_ms: { $ref: "#/components/schemas/Wait" }
                    order: { $ref: "#/components/schemas/ClaimOrder" }
                - title: ScannedClaim
                  type: object
                  additionalProperties: false
                  required: [task]
                  properties:
                    task: { $ref: "#/components/schemas/TaskId" }
                    lease_ms: { $ref: "#/components/schemas/Lease" }
            example: { queues: [pick] }
      responses:
        "200":
          description: The tasks, which may be none.
          headers: { Idempotency-Key: { $ref: "#/components/headers/Echo" } }
          content:
            application/json:
              schema:
                allOf:
                  - $ref: "#/components/schemas/Written"
                  - $ref: "#/components/schemas/Claimed"
                required: [tasks]
        default: { $ref: "#/components/responses/Error" }

  /v1/zones/{zone}/complete:
    post:
      tags: [Writes]
      operationId: complete
      summary: Finish a held task, and perhaps claim the next in the same step
      parameters:
        - $ref: "#/components/parameters/Zone"
        - $ref: "#/components/parameters/OperationId"
        - $ref: "#/components/parameters/Payloads"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              description: One `task`, or many `tasks` of which all are completed or none.
              anyOf: [required: [task, token], required: [tasks]]
              properties:
                tasks: { type: array, minItems: 1, maxItems: 1000, items: { $ref: "#/components/schemas/Completion" } }
                task: { $ref: "#/components/schemas/TaskId" }
                token: { $ref: "#/components/schemas/Token" }
                result: { $ref: "#/components/schemas/Payload" }
                next:
                  type: object
                  additionalProperties: false
                  required: [queues]
                  properties:
                    queues: { $ref: "#/components/schemas/QueueNames" }
                    max: { $ref: "#/components/schemas/Max" }
                    lease_ms: { $ref: "#/components/schemas/Lease" }
                    order: { $ref: "#/components/schemas/ClaimOrder" }
              examples: [{ tasks: [{ task: order-1, token: 7 }] }]
            example: { task: order-1, token: 7, result: { picked: 2 }, next: { queues: [pick] } }
      responses:
        "200":
          description: It has `tasks` if the request had `next`.
          headers: { Idempotency-Key: { $ref: "#/components/headers/Echo" } }
          content:
            application/json:
              schema:
                allOf:
                  - $ref: "#/components/schemas/Written"
                  - $ref: "#/components/schemas/Claimed"
                anyOf: [required: [state], required: [completed]]
                properties:
                  state: { $ref: "#/components/schemas/State" }
                  completed: { $ref: "#/components/schemas/Count" }
        default: { $ref: "#/components/responses/Error" }

  /v1/zones/{zone}/requeue:
    post:
      tags: [Writes]
      operationId: requeue
      summary: Give a held task back
      parameters:
        - $ref: "#/components/parameters/Zone"
        - $ref: "#/components/parameters/OperationId"
        - $ref: "#/components/parameters/Payloads"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [task, token]
              properties:
                task: { $ref: "#/components/schemas/TaskId" }
                token: { $ref: "#/components/schemas/Token" }
                delay_ms: { $ref: "#/components/schemas/Delay", description: "If absent, the queue's backoff." }
                dead: { type: boolean, default: false, description: Gives the task up at once. }
                count_attempt:
                  description: If false, this attempt counts towards neither `max_attempts` nor the backoff.
                  type: boolean
                  default: true
                priority: { $ref: "#/components/schemas/Priority" }
                reason: { $ref: "#/components/schemas/Reason" }
            example: { task: order-1, token: 7, reason: aisle blocked }
      responses:
        "200": { $ref: "#/components/responses/Changed" }
        default: { $ref: "#/components/responses/Error" }

  /v1/zones/{zone}/extend:
    post:
      tags: [Writes]
      operationId: extend
      summary: Start a held task's lease again from now
      parameters:
        - $ref: "#/components/parameters/Zone"
        - $ref: "#/components/parameters/OperationId"
        - $ref: "#/components/parameters/Payloads"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [task, token]
              properties:
                task: { $ref: "#/components/schemas/TaskId" }
                token: { $ref: "#/components/schemas/Token" }
                lease_ms: { $ref: "#/components/schemas/Lease" }
            example: { task: order-1, token: 7 }
      responses:
        "200": { $ref: "#/components/responses/Marked" }
        default: { $ref: "#/components/responses/Error" }

  /v1/zones/{zone}/cancel:
    post:
      tags: [Writes]
      operationId: cancel
      summary: Cancel a task or recall a wave. Holders are only asked to stop
      parameters:
        - $ref: "#/components/parameters/Zone"
        - $ref: "#/components/parameters/OperationId"
        - $ref: "#/components/parameters/Payloads"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              anyOf: [required: [task], required: [where]]
              properties:
                task: { $ref: "#/components/schemas/TaskId" }
                where: { $ref: "#/components/schemas/Where" }
              examples: [{ where: { tag: wave-7, queue: pick } }]
            example: { task: order-1 }
      responses:
        "200":
          description: The task's state and whether its holder has been asked to stop or, with `where`, counts.
          headers: { Idempotency-Key: { $ref: "#/components/headers/Echo" } }
          content:
            application/json:
              schema:
                allOf: [$ref: "#/components/schemas/Written"]
                anyOf: [required: [state, cancel_requested], required: [cancelled, cancel_requested]]
                properties:
                  state: { $ref: "#/components/schemas/State" }
                  cancelled: { $ref: "#/components/schemas/Count" }
                  cancel_requested: { type: [boolean, integer], format: int64 }
        default: { $ref: "#/components/responses/Error" }

  /v1/zones/{zone}/release:
    post:
      tags: [Writes]
      operationId: release
      summary: Take an overdue task from its holder, or revive a dead one
      parameters:
        - $ref: "#/components/parameters/Zone"
        - $ref: "#/components/parameters/OperationId"
        - $ref: "#/components/parameters/Payloads"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              anyOf: [required: [task], required: [where, state]]
              properties:
                task: { $ref: "#/components/schemas/TaskId" }
                where: { $ref: "#/components/schemas/Where" }
                state: { enum: [dead, overdue], description: Only with `where`. }
                reason: { $ref: "#/components/schemas/Reason" }
                expect:
                  description: >-
                    What was seen of the task. If it differs now, the release is refused. A task whose
                    lease is running is taken only if this has its holder, its attempt, its episode or the state claimed.
                  type: object
                  additionalProperties: false
                  properties:
                    state: { enum: [claimed, overdue, dead] }
                    holder: { $ref: "#/components/schemas/Name" }
                    attempt: { type: integer, format: int32, minimum: 1, maximum: 2147483647 }
                    cancel_requested: { type: boolean }
                    episode: { type: integer, format: int64, minimum: 1, maximum: 9007199254740991, description: As a read gave it. }
              examples: [{ where: { tag: wave-7, queue: pick }, state: dead }]
            example: { task: order-1, reason: robot towed away, expect: { holder: robot-12 } }
      responses:
        "200":
          description: The task's new state or, with `where`, a count.
          headers: { Idempotency-Key: { $ref: "#/components/headers/Echo" } }
          content:
            application/json:
              schema:
                allOf: [$ref: "#/components/schemas/Written"]
                anyOf: [required: [state], required: [released]]
                properties:
                  state: { $ref: "#/components/schemas/State" }
                  released: { $ref: "#/components/schemas/Count" }
        default: { $ref: "#/components/responses/Error" }

  /v1/zones/{zone}/update:
    post:
      tags: [Writes]
      operationId: update
      summary: Change a waiting task's priority or queue, or add to what a blocked one waits for
      parameters:
        - $ref: "#/components/parameters/Zone"
        - $ref: "#/components/parameters/OperationId"
        - $ref: "#/components/parameters/Payloads"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              anyOf: [required: [task], required: [where]]
              properties:
                task: { $ref: "#/components/schemas/TaskId" }
                where: { $ref: "#/components/schemas/Where" }
                priority: { $ref: "#/components/schemas/Priority" }
                queue: { $ref: "#/components/schemas/Name" }
                add_after:
                  description: Further tasks for a blocked `task` to wait for. A cycle gives 409.
                  type: array
                  minItems: 1
                  maxItems: 100
                  items: { $ref: "#/components/schemas/TaskId" }
              examples:
                - { where: { tag: wave-7, queue: pick }, priority: -1, queue: express }
                - { task: pack-1, add_after: [pick-2] }
            example: { task: order-1, priority: -1 }
      responses:
        "200":
          description: The task's state or, with `where`, a count.
          headers: { Idempotency-Key: { $ref: "#/components/headers/Echo" } }
          content:
            application/json:
              schema:
                allOf: [$ref: "#/components/schemas/Written"]
                anyOf: [required: [state], required: [updated]]
                properties:
                  state: { $ref: "#/components/schemas/State" }
                  updated: { $ref: "#/components/schemas/Count" }
        default: { $ref: "#/components/responses/Error" }

  /v1/zones/{zone}/configure:
    post:
      tags: [Writes]
      operationId: configure
      summary: Change the named settings of a queue, or a lock's capacity
      parameters:
        - $ref: "#/components/parameters/Zone"
        - $ref: "#/components/parameters/OperationId"
        - $ref: "#/components/parameters/Payloads"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              anyOf: [required: [queue], required: [lock, capacity]]
              properties:
                lock: { $ref: "#/components/schemas/Name", description: It takes only a `capacity`. }
                capacity: { $ref: "#/components/schemas/Capacity" }
                queue: { $ref: "#/components/schemas/Name" }
                paused: { type: boolean, description: A paused queue gives out nothing. }
                lease_ms: { $ref: "#/components/schemas/Lease" }
                backoff_ms:
                  $ref: "#/components/schemas/Delay"
                  description: A requeue's delay after the first counted attempt. Each further one doubles it.
                max_backoff_ms: { $ref: "#/components/schemas/Delay" }
                max_attempts:
                  description: A task that is requeued after so many claims is dead.
                  type: integer
                  format: int32
                  minimum: 1
                  maximum: 2147483647
                on_overdue:
                  description: Whether a task stays with its holder when the lease runs out.
                  enum: [hold, requeue]
                requeue_grace_ms:
                  $ref: "#/components/schemas/Delay"
                  description: How late a lapsed task may be requeued for its holder's sake. The maximum lifts the limit.
              examples:
                - { queue: forklift, on_overdue: requeue, requeue_grace_ms: 0 }
                - { lock: aisle-7, capacity: 3 }
                - { queue: forklift, paused: false, backoff_ms: 0, max_backoff_ms: 9000, max_attempts: 5, on_overdue: hold }
            example: { queue: forklift, lease_ms: 600000 }
      responses:
        "200":
          description: All of the queue's settings, or the lock's capacity.
          headers: { Idempotency-Key: { $ref: "#/components/headers/Echo" } }
          content:
            application/json:
              schema:
                allOf: [$ref: "#/components/schemas/Written"]
                anyOf: [required: [queue, paused, lease_ms, max_attempts, on_overdue], required: [lock, capacity]]
                properties:
                  lock: { type: string }
                  capacity: { $ref: "#/components/schemas/Capacity" }
                  queue: { type: string }
                  paused: { type: boolean }
                  lease_ms: { $ref: "#/components/schemas/Lease" }
                  backoff_ms: { $ref: "#/components/schemas/Delay" }
                  max_backoff_ms: { $ref: "#/components/schemas/Delay" }
                  max_attempts: { type: integer, format: int32, minimum: 1 }
                  on_overdue: { enum: [hold, requeue] }
                  requeue_grace_ms: { $ref: "#/components/schemas/Delay" }
        default: { $ref: "#/components/responses/Error" }

  /v1/zones/{zone}/tasks/{id}:
    get:
      tags: [Reads]
      operationId: getTask
      summary: Read a task
      parameters:
        - $ref: "#/components/parameters/Zone"
        - { name: id, in: path, required: true, schema: { $ref: "#/components/schemas/TaskId" } }
      responses:
        "200":
          description: The task.
          content:
            application/json:
              schema:
                allOf: [$ref: "#/components/schemas/Ordered", $ref: "#/components/schemas/Task"]
        default: { $ref: "#/components/responses/Error" }

  /v1/zones/{zone}/tasks/{id}/history:
    get:
      tags: [Reads]
      operationId: getHistory
      summary: Read a task's last 100 events that are still kept
      parameters:
        - $ref: "#/components/parameters/Zone"
        - { name: id, in: path, required: true, schema: { $ref: "#/components/schemas/TaskId" } }
      responses:
        "200":
          description: Its events, oldest first.
          content:
            application/json:
              schema:
                allOf: [$ref: "#/components/schemas/Ordered"]
                required: [events]
                properties:
                  events: { type: array, items: { $ref: "#/components/schemas/Event" } }
        default: { $ref: "#/components/responses/Error" }

  /v1/zones/{zone}/events:
    get:
      tags: [Reads]
      operationId: readZoneEvents
      summary: Follow a zone's events
      description: A reader that passes each `next` as `after`, to any node, gets every event once and in order.
      parameters:
        - $ref: "#/components/parameters/Zone"
        - $ref: "#/components/parameters/AfterEvents"
        - $ref: "#/components/parameters/EventLimit"
        - $ref: "#/components/parameters/EventWait"
      responses:
        "200":
          description: One page.
          content:
            application/json:
              schema:
                allOf: [$ref: "#/components/schemas/Ordered", $ref: "#/components/schemas/EventPage"]
        default: { $ref: "#/components/responses/Error" }

  /v1/zones/{zone}/queues:
    get:
      tags: [Reads]
      operationId: listQueues
      summary: Read a zone's queues
      parameters: [$ref: "#/components/parameters/Zone"]
      responses:
        "200":
          description: Their counts and settings.
          content:
            application/json:
              schema:
                allOf: [$ref: "#/components/schemas/Ordered"]
                required: [queues]
                properties:
                  queues: { type: array, items: { $ref: "#/components/schemas/Queue" } }
        default: { $ref: "#/components/responses/Error" }

  /v1/zones/{zone}/queues/{queue}:
    get:
      tags: [Reads]
      operationId: getQueue
      summary: Read a queue
      parameters: [$ref: "#/components/parameters/Zone", $ref: "#/components/parameters/Queue"]
      responses:
        "200":
          description: Its counts and settings. An unused queue has zeros.
          content:
            application/json:
              schema:
                allOf: [$ref: "#/components/schemas/Ordered", $ref: "#/components/schemas/Queue"]
        default: { $ref: "#/components/responses/Error" }

  /v1/zones/{zone}/queues/{queue}/tasks:
    get:
      tags: [Reads]
      operationId: listTasks
      summary: List a queue's tasks in one unfinished state
      parameters:
        - $ref: "#/components/parameters/Zone"
        - $ref: "#/components/parameters/Queue"
        - name: state
          in: query
          required: true
          schema: { enum: [ready, delayed, blocked, claimed, overdue, dead] }
        - name: order
          in: query
          description: >-
            Lists claimed tasks by the ends of their leases. One that is extended between two pages
            can then be repeated or missed. Not for ready or dead tasks.
          schema: { enum: [due] }
        - $ref: "#/components/parameters/Limit"
        - $ref: "#/components/parameters/After"
      responses:
        "200":
          description: >-
            One page, which may be short or empty and still have a `next`. Ready tasks come in claim
            order, and claimed ones oldest claim first.
          content:
            application/json:
              schema:
                allOf: [$ref: "#/components/schemas/Ordered"]
                required: [tasks]
                properties:
                  tasks: { type: array, items: { $ref: "#/components/schemas/Task" } }
                  next: { $ref: "#/components/schemas/Next" }
        default: { $ref: "#/components/responses/Error" }

  /v1/zones/{zone}/tags/{tag}/tasks:
    get:
      tags: [Reads]
      operationId: listTagged
      summary: List a tag's tasks in one unfinished state
      parameters:
        - $ref: "#/components/parameters/Zone"
        - { name: tag, in: path, required: true, schema: { $ref: "#/components/schemas/Name" } }
        - name: state
          in: query
          required: true
          schema: { enum: [ready, delayed, blocked, claimed, overdue, dead] }
        - { name: order, in: query, description: Delayed and held tasks come so anyway., schema: { enum: [due] } }
        - $ref: "#/components/parameters/Limit"
        - $ref: "#/components/parameters/After"
      responses:
        "200":
          description: >-
            One page, which may be short or empty and still have a `next`. Tasks come queue by queue. One
            that is extended or moved between two pages can be repeated or missed.
          content:
            application/json:
              schema:
                allOf: [$ref: "#/components/schemas/Ordered"]
                required: [tasks]
                properties:
                  tasks: { type: array, items: { $ref: "#/components/schemas/Task" } }
                  next: { $ref: "#/components/schemas/Next" }
        default: { $ref: "#/components/responses/Error" }

  /v1/zones/{zone}/tags/{tag}:
    get:
      tags: [Reads]
      operationId: getTag
      summary: Count a tag's tasks by state
      parameters:
        - $ref: "#/components/parameters/Zone"
        - { name: tag, in: path, required: true, schema: { $ref: "#/components/schemas/Name" } }
      responses:
        "200":
          description: An unused or forgotten tag has zeros.
          content:
            application/json:
              schema:
                allOf: [$ref: "#/components/schemas/Ordered"]
                required: [tag, ready, delayed, blocked, claimed, overdue, dead, completed, cancelled]
                properties:
                  tag: { type: string }
                  ready: { $ref: "#/components/schemas/Count" }
                  delayed: { $ref: "#/components/schemas/Count" }
                  blocked: { $ref: "#/components/schemas/Count" }
                  claimed: { $ref: "#/components/schemas/Count" }
                  overdue: { $ref: "#/components/schemas/Count" }
                  dead: { $ref: "#/components/schemas/Count" }
                  completed: { $ref: "#/components/schemas/Count" }
                  cancelled: { $ref: "#/components/schemas/Count" }
                  arrivals: { $ref: "#/components/schemas/Count", description: "For `where`, with the header `Viewq-Episodes: true`." }
                  deaths: { $ref: "#/components/schemas/Count", description: Likewise. }
        default: { $ref: "#/components/responses/Error" }

  /v1/zones/{zone}/workers/{worker}:
    get:
      tags: [Reads]
      operationId: getWorker
      summary: Read what a worker holds
      parameters:
        - $ref: "#/components/parameters/Zone"
        - $ref: "#/components/parameters/Payloads"
        - { name: worker, in: path, required: true, schema: { $ref: "#/components/schemas/Name" } }
      responses:
        "200":
          description: Its claims.
          content:
            application/json:
              schema:
                allOf: [$ref: "#/components/schemas/Ordered", $ref: "#/components/schemas/Holdings"]
                required: [generation]
                properties:
                  generation: { $ref: "#/components/schemas/Generation" }
        default: { $ref: "#/components/responses/Error" }

  /v1/zones/{zone}/locks/{lock}:
    get:
      tags: [Reads]
      operationId: getLock
      summary: Read a lock's capacity and holders
      parameters:
        - $ref: "#/components/parameters/Zone"
        - { name: lock, in: path, required: true, schema: { $ref: "#/components/schemas/Name" } }
      responses:
        "200":
          description: "`holder` and `task` are those of the oldest claim. A free lock has neither."
          content:
            application/json:
              schema:
                allOf: [$ref: "#/components/schemas/Ordered"]
                required: [lock, capacity, held, holders]
                properties:
                  lock: { type: string }
                  capacity: { $ref: "#/components/schemas/Capacity" }
                  held: { type: integer, format: int32, minimum: 0, description: "How many tasks hold it, overdue ones included." }
                  holders:
                    description: The first 1,000 of those tasks, oldest claim first, without `payload` and `reason`.
                    type: array
                    items: { $ref: "#/components/schemas/Task" }
                  holder: { type: string }
                  task: { $ref: "#/components/schemas/Task" }
        default: { $ref: "#/components/responses/Error" }

  /v1/zones/{zone}/operations/{operation}:
    get:
      tags: [Reads]
      operationId: getOperation
      summary: Tell whether an operation has happened so far, and change nothing
      parameters:
        - $ref: "#/components/parameters/Zone"
        - $ref: "#/components/parameters/Payloads"
        - name: operation
          in: path
          required: true
          description: The operation's ID, `SESSION:SEQ`.
          schema: { type: string, pattern: '^.+:[0-9]+$' }
      responses:
        "200":
          description: As from `resolve`. An `undecided` operation has not happened, but may yet.
          content:
            application/json:
              schema:
                allOf: [$ref: "#/components/schemas/Ordered"]
                required: [outcome]
                properties:
                  outcome: { enum: [done, aborted, undecided] }
                  revoked: { $ref: "#/components/schemas/Revoked" }
                  status: { type: integer, format: int32 }
                  result: { type: object }
        default: { $ref: "#/components/responses/Error" }

  /v1/events:
    get:
      tags: [Reads]
      operationId: readEvents
      summary: Follow the events of all zones
      description: >-
        A reader that passes each `next` as `after`, to any node and with the same `zone_prefix`, gets
        every event once, and each zone's in order. A read without a cursor gets 503 while any of its
        groups is out of reach. A device's token may not read this.
      parameters:
        - $ref: "#/components/parameters/ZonePrefix"
        - $ref: "#/components/parameters/AfterEvents"
        - $ref: "#/components/parameters/EventLimit"
        - $ref: "#/components/parameters/EventWait"
      responses:
        "200": { $ref: "#/components/responses/AllEvents" }
        default: { $ref: "#/components/responses/Error" }
    post:
      tags: [Reads]
      operationId: readEventsByPost
      summary: The same, for a cursor that is too long for a URL
      requestBody:
        content:
          application/json:
            example: { limit: 100 }
            schema:
              type: object
              additionalProperties: false
              properties:
                zone_prefix: { type: string }
                after: { type: string }
                limit: { $ref: "#/components/schemas/EventLimit" }
                wait_ms: { $ref: "#/components/schemas/Wait" }
      responses:
        "200": { $ref: "#/components/responses/AllEvents" }
        default: { $ref: "#/components/responses/Error" }

  /v1/queues:
    get:
      tags: [Reads]
      operationId: searchQueues
      summary: List queues across zones
      parameters:
        - $ref: "#/components/parameters/ZonePrefix"
        - $ref: "#/components/parameters/Limit"
        - $ref: "#/components/parameters/After"
      responses:
        "200":
          description: One page, which may be short or empty and still have a `next`.
          content:
            application/json:
              schema:
                allOf: [$ref: "#/components/schemas/Swept"]
                required: [queues]
                properties:
                  queues:
                    type: array
                    items:
                      allOf: [$ref: "#/components/schemas/InZone", $ref: "#/components/schemas/Queue"]
                      required: [group, site, zone_writes_per_second]
                      properties:
                        group: { type: integer, format: int32 }
                        site: { type: string, description: On whose nodes that group lives. Empty for a shared group. }
                        zone_writes_per_second: { $ref: "#/components/schemas/Count", description: "In the whole zone, over the last 10 to 20 seconds." }
        default: { $ref: "#/components/responses/Error" }

  /v1/tasks:
    get:
      tags: [Reads]
      operationId: searchTasks
      summary: List tasks across zones, without their payloads
      description: Give either `state` or `name`.
      parameters:
        - { name: state, in: query, schema: { enum: [overdue, dead, crash_looping] } }
        - name: name
          in: query
          description: >-
            Finds the held and dead tasks whose id, holder or lock is this, give or take letter case
            and spaces, other tasks with this id, and in each zone the first ten that wait with this
            lock. Two pages may list the same task.
          schema: { type: string, minLength: 1 }
        - $ref: "#/components/parameters/ZonePrefix"
        - $ref: "#/components/parameters/Limit"
        - $ref: "#/components/parameters/After"
      responses:
        "200":
          description: One page, which may be short or empty and still have a `next`.
          content:
            application/json:
              schema:
                allOf: [$ref: "#/components/schemas/Swept"]
                required: [tasks]
                properties:
                  tasks:
                    type: array
                    items:
                      allOf: [$ref: "#/components/schemas/InZone", $ref: "#/components/schemas/Task"]
        default: { $ref: "#/components/responses/Error" }

  /v1/quarantines:
    get:
      tags: [Reads]
      operationId: searchQuarantines
      summary: List the groups that were recovered or restored, and wait for a resume
      parameters:
        - $ref: "#/components/parameters/ZonePrefix"
        - $ref: "#/components/parameters/Limit"
        - $ref: "#/components/parameters/After"
      responses:
        "200":
          description: One page, which may be short or empty and still have a `next`.
          content:
            application/json:
              schema:
                allOf: [$ref: "#/components/schemas/Swept"]
                required: [quarantines]
                properties:
                  quarantines: { type: array, items: { $ref: "#/components/schemas/Quarantine" } }
        default: { $ref: "#/components/responses/Error" }

  /v1/resume:
    post:
      tags: [Writes]
      operationId: resume
      summary: End a group's quarantine, once its zones have been checked
      description: It needs no session, and is safe to repeat.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [group, era]
              properties:
                group: { type: integer, format: int32 }
                era: { type: integer, format: int64, minimum: 1, description: A quarantine of another era is left as it is. }
                zone_prefix:
                  type: [string, "null"]
                  description: Only zones whose names begin with this, also later ones. A token's zones narrow it.
            example: { group: 0, era: 1799553908 }
      responses:
        "200":
          description: With `quarantine` if any is left.
          content:
            application/json:
              schema:
                allOf: [$ref: "#/components/schemas/Ordered"]
                properties:
                  quarantine: { $ref: "#/components/schemas/Quarantine" }
        default: { $ref: "#/components/responses/Error" }

  /live:
    get:
      tags: [Inspection]
      operationId: live
      summary: Tell whether the node runs
      security: []
      responses:
        "200":
          description: It does.
          content:
            application/json:
              schema: { type: object, required: [live], properties: { live: { const: true } } }

  /ready:
    get:
      tags: [Inspection]
      operationId: ready
      summary: Tell whether each of the node's replicas is a caught-up voter
      security: []
      responses:
        "200":
          description: Each is.
          content:
            application/json:
              schema: { type: object, required: [ready], properties: { ready: { const: true } } }
        "503": { $ref: "#/components/responses/Error" }

  /serving:
    get:
      tags: [Inspection]
      operationId: serving
      summary: Tell a load balancer whether the node is ready, or has any replica that is
      security: []
      responses:
        "200":
          description: It can serve some zones at least.
          content:
            application/json:
              schema: { type: object, required: [serving], properties: { serving: { const: true } } }
        "503": { $ref: "#/components/responses/Error" }

  /metrics:
    get:
      tags: [Inspection]
      operationId: metrics
      summary: Read the node's metrics
      responses:
        "200":
          description: Prometheus text.
          content: { text/plain: { schema: { type: string } } }
        default: { $ref: "#/components/responses/Error" }

  /openapi.yaml:
    get:
      tags: [Inspection]
      operationId: openapi
      summary: Read this file
      security: []
      responses:
        "200":
          description: This file.
          content: { application/yaml: { schema: { type: string } } }

  /v1/node/doubt:
    get:
      tags: [Inspection]
      operationId: awaitDoubt
      summary: Wait until another node seems silent or slow from this one
      parameters:
        - name: node
          in: query
          required: true
          description: The node at which a claim of yours waits.
          schema: { type: string }
        - name: wait_ms
          in: query
          schema: { type: integer, format: int32, minimum: 0, maximum: 55000, default: 0 }
      responses:
        "200":
          description: A node doubts only those with which it shares a group.
          content:
            application/json:
              schema:
                type: object
                required: [doubted]
                properties:
                  doubted: { type: boolean }
        default: { $ref: "#/components/responses/Error" }

  /v1/whoami:
    get:
      tags: [Inspection]
      operationId: whoami
      summary: Tell what the token allows
      responses:
        "200":
          description: In a cluster without tokens, everyone is an admin.
          content:
            application/json:
              schema:
                type: object
                required: [name, role, zone_prefix, may]
                properties:
                  name: { type: string }
                  role: { type: string, description: "device, producer, supervisor, admin or read-only. Several have commas between them." }
                  queues:
                    description: Those from which it may claim, as names and `PREFIX*`. `{worker}` stands for `name`.
                    type: array
                    items: { type: string }
                  zone_prefix: { type: string }
                  site: { type: string, description: Present if the token is for one site. It then also works in the zone of exactly this name. }
                  latest_issue_ms:
                    description: Only for an admin of a secure cluster. The later of this node's time, and the latest date of a token that it has seen.
                    type: integer
                    format: int64
                  token_key:
                    description: Only for an admin of a secure cluster. A fingerprint of the key that signs tokens, which backups record.
                    type: integer
                    format: int32
                  may:
                    description: Permissions, such as `monitor`, `search` and `supervise`.
                    type: array
                    items: { type: string }
        default: { $ref: "#/components/responses/Error" }

  /v1/zones/{zone}:
    get:
      tags: [Inspection]
      operationId: getZone
      summary: Find a zone's group and its nodes
      parameters: [$ref: "#/components/parameters/Zone"]
      responses:
        "200":
          description: Its placement, and the addresses of its replicas.
          content:
            application/json:
              schema:
                allOf: [$ref: "#/components/schemas/InZone", $ref: "#/components/schemas/Placement"]
                required: [nodes]
                properties:
                  site: { type: string, description: Absent if the zone belongs to none. }
                  standby_nodes: { $ref: "#/components/schemas/Addresses", description: "Those that keep its site's standby. While no replica answers, ask one for this page once a minute." }
                  nodes: { $ref: "#/components/schemas/Addresses" }
        default: { $ref: "#/components/responses/Error" }

  /v1/cluster:
    get:
      tags: [Inspection]
      operationId: getCluster
      summary: Read the cluster's map
      responses:
        "200":
          description: The nodes, and the placement of groups.
          content:
            application/json:
              schema:
                allOf: [$ref: "#/components/schemas/Speaker"]
                required: [retry_window_ms, nodes, groups]
                properties:
                  standby_nodes: { $ref: "#/components/schemas/Addresses", description: Those that keep the standby of this node's groups. }
                  retry_window_ms: { $ref: "#/components/schemas/Count" }
                  nodes: { $ref: "#/components/schemas/Addresses" }
                  groups: { type: array, items: { $ref: "#/components/schemas/Placement" } }
                  sites: { $ref: "#/components/schemas/Sites" }
        default: { $ref: "#/components/responses/Error" }

  /v1/overview:
    get:
      tags: [Inspection]
      operationId: getOverview
      summary: Survey the cluster, as the dashboard does
      description: The node asks up to 100 nodes for their reports, at most once in 1.5 seconds.
      responses:
        "200":
          description: What the node has found so far.
          content: { application/json: { schema: { $ref: "#/components/schemas/Overview" } } }
        default: { $ref: "#/components/responses/Error" }

  /v1/standbys:
    get:
      tags: [Inspection]
      operationId: getStandbys
      summary: Ask the nodes that keep copies of other sites how far behind they are
      responses:
        "200":
          description: One entry for each site that has a standby.
          content:
            application/json:
              schema:
                type: object
                required: [standbys]
                properties:
                  standbys: { $ref: "#/components/schemas/Standbys" }
                  unfenced: { $ref: "#/components/schemas/Unfenced" }
        default: { $ref: "#/components/responses/Error" }

  /v1/node:
    get:
      tags: [Inspection]
      operationId: getNode
      summary: Read the state of the node's replicas
      responses:
        "200":
          description: One entry for each.
          content:
            application/json:
              schema:
                type: object
                required: [node, groups, suspected, program, arrival_obstacle]
                properties:
                  node: { type: string }
                  groups: { type: array, items: { $ref: "#/components/schemas/Replica" } }
                  suspected: { type: array, items: { type: string }, description: The nodes that share a group with it and that it does not trust just now. }
                  program: { $ref: "#/components/schemas/Program" }
                  arrival_obstacle: { type: string, description: "Why no group may move to the node, or empty." }
        default: { $ref: "#/components/responses/Error" }

  /v1/node/checkup:
    get:
      tags: [Inspection]
      operationId: getCheckup
      summary: Make the node's disk sync, and learn whether groups could depend on the node
      responses:
        "200":
          description: It takes a second at most. For a sound node `trouble` is empty.
          content:
            application/json:
              schema:
                type: object
                required: [node, trouble]
                properties:
                  node: { type: string }
                  trouble: { type: string }
        default: { $ref: "#/components/responses/Error" }

  /v1/node/zones:
    get:
      tags: [Inspection]
      operationId: getZoneLoads
      summary: Read the loads of the zones that the node sequences
      responses:
        "200":
          description: It covers the same queues as `/metrics`, and leaves out idle zones.
          content:
            application/json:
              schema:
                type: object
                required: [node, zones]
                properties:
                  node: { type: string }
                  zones:
                    type: array
                    items:
                      type: object
                      required: [zone, group, writes_per_second]
                      properties:
                        zone: { type: string }
                        group: { type: integer, format: int32 }
                        writes_per_second: { $ref: "#/components/schemas/Count" }
        default: { $ref: "#/components/responses/Error" }

  /v1/node/groups/{group}:
    get:
      tags: [Inspection]
      operationId: getReplica
      summary: Read one replica's state and its last 100 views
      parameters: [{ name: group, in: path, required: true, schema: { type: integer, format: int32 } }]
      responses:
        "200":
          description: The views come oldest first.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/History" }
        default: { $ref: "#/components/responses/Error" }

  /v1/node/disk:
    get:
      tags: [Inspection]
      operationId: getDisk
      summary: Read what the node's data disk has, and can still take
      responses:
        "200":
          description: Commands that move zones read it first.
          content:
            application/json:
              schema:
                type: object
                required: [spare_bytes, groups]
                properties:
                  spare_bytes: { type: integer, format: int64, description: How much may be added before enqueues are refused. }
                  groups:
                    type: array
                    items:
                      type: object
                      required: [group, bytes]
                      properties:
                        group: { type: integer, format: int32 }
                        bytes: { type: integer, format: int64, description: An estimate. }
        default: { $ref: "#/components/responses/Error" }

  /v1/node/set-aside:
    get:
      tags: [Inspection]
      operationId: getSetAside
      summary: List the copies of moved zones that a recovery has set aside here
      responses:
        "200":
          description: The latest for each group.
          content:
            application/json:
              schema:
                type: object
                required: [node, task_files, groups]
                properties:
                  node: { type: string }
                  task_files: { type: array, description: The paths of files with a second owner's tasks. }
                  under_way: { type: array, description: The groups whose copies are still being made. }
                  groups:
                    type: array
                    items:
                      type: object
                      required: [group, time_ms, log_end]
                      properties:
                        group: { type: integer, format: int32 }
                        time_ms: { type: integer, format: int64, description: When it was made. }
                        log_end: { type: string }
        default: { $ref: "#/components/responses/Error" }

  /v1/node/report:
    get:
      tags: [Inspection]
      operationId: getReport
      summary: Answer another node's survey
      responses:
        "200":
          description: For nodes only. Other programs should read `/v1/overview` or `/metrics`.
          content: { application/json: { schema: { type: object } } }
        default: { $ref: "#/components/responses/Error" }

  /v1/node/recover:
    post:
      tags: [Inspection]
      operationId: recover
      summary: Vouch for the disks of the groups that are waiting here, which can lose data
      requestBody:
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                groups:
                  description: By default all, and the directory, whose number follows the last shared group's.
                  type: [array, "null"]
                  items:
                    type: object
                    additionalProperties: false
                    required: [group]
                    properties:
                      group: { type: integer, format: int32 }
                      log_end:
                        description: A replica's. The group goes on from no log that ends before it.
                        type: [string, "null"]
                      set_aside_at:
                        description: The node that has set that log aside. Repeat the order there and at the group's nodes until the group serves.
                        type: [string, "null"]
                start_empty:
                  description: Whether a group of which no replica has any data may lose all its tasks.
                  type: [boolean, "null"]
            example: { groups: [{ group: 0 }] }
      responses:
        "200":
          description: The groups that this node is recovering.
          content:
            application/json:
              schema:
                type: object
                required: [node, groups, refusals]
                properties:
                  node: { type: string }
                  groups: { $ref: "#/components/schemas/Groups" }
                  refusals:
                    description: Why it would begin others neither empty nor from a backup, and what to do.
                    type: array
                    items:
                      type: object
                      required: [group, reason]
                      properties:
                        group: { type: integer, format: int32 }
                        reason: { type: string }
        default: { $ref: "#/components/responses/Error" }

  /v1/node/backed-up:
    post:
      tags: [Inspection]
      operationId: noteBackup
      summary: Tell this node of a finished backup, for `viewq_last_backup_seconds`
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [sites]
              properties:
                sites:
                  description: Those that it has whole.
                  type: array
                  items:
                    type: object
                    additionalProperties: false
                    required: [site, age_ms]
                    properties:
                      site: { type: string, description: Empty for the shared groups. }
                      age_ms: { type: integer, format: int64, minimum: 0, description: How old its data is. }
            example: { sites: [{ site: wh07, age_ms: 60000 }] }
      responses:
        "200":
          description: The node has noted it. It passes over a site that it does not know.
          content:
            application/json:
              schema: { type: object }
        default: { $ref: "#/components/responses/Error" }

  /v1/node/left-out:
    post:
      tags: [Inspection]
      operationId: readLeftOut
      summary: Read the first mebibyte of this node's list of what a recovery has left out
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [file]
              properties:
                file: { type: string, description: One of the `task_files` of `/v1/node/set-aside`. }
            example: { file: set-aside/tasks-left-out-of-group-57-after-88123407-events.jsonl }
      responses:
        "200":
          description: Each line is an event in JSON.
          content:
            application/json:
              schema:
                type: object
                properties:
                  lines: { type: array, items: { type: string } }
                  whole: { type: boolean, description: Whether the file has no more. }
        default: { $ref: "#/components/responses/Error" }

  /v1/node/gap:
    post:
      tags: [Inspection]
      operationId: readGap
      summary: Read a page of what this node's replica did before a promotion fenced it
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [group, after]
              properties:
                group: { type: integer, format: int32 }
                after: { type: integer, format: int64, description: A position. }
                from: { type: integer, format: int64, description: The last page's `next`. }
                tasks: { type: boolean, description: Whether to give each `task`. }
                serving: { type: boolean, description: "Read the replica that serves, whose `fence` is 0, and no fenced one." }
                unfinished_from: { type: string, description: "Read all unfinished tasks in place of events: empty, or the last page's `next_unfinished`." }
                capacities: { type: boolean, description: Read its locks' capacities in place of events. }
                queues_from: { type: string, description: "Read its queues in place of events: empty, or the last page's `next_queues`." }
            example: { group: 57, after: 88123407 }
      responses:
        "200":
          description: It has no fields if the node keeps no such replica.
          content:
            application/json:
              schema:
                type: object
                properties:
                  fence: { type: integer, format: int64, description: The version of the map that fenced it. }
                  log_end: { type: string }
                  sure_position: { type: integer, format: int64, description: What follows was not known to be stable. }
                  next: { type: integer, format: int64, description: 0 on the last page. }
                  whole: { type: boolean, description: "False if some of the events may have expired, or there are too many capacities to list." }
                  splits: { type: integer, format: int32, description: How many splits it and its ancestors have applied. }
                  capacities:
                    type: array
                    description: The locks whose capacity is not 1.
                    items:
                      type: object
                      required: [zone, lock, capacity]
                      properties:
                        zone: { type: string }
                        lock: { type: string }
                        capacity: { type: integer, format: int32 }
                  next_queues: { type: string, description: Empty on the last page. }
                  queues: { type: array, items: { type: string }, description: "Each a `QueueInfo` of the native protocol, in Base64." }
                  next_unfinished: { type: string, description: Empty on the last page. }
                  unfinished:
                    type: array
                    items:
                      type: object
                      required: [info, task]
                      properties:
                        info: { type: string, description: "A `TaskInfo` of the native protocol, in Base64." }
                        task: { type: string, description: Its line for `viewq import`. }
                  changes:
                    type: array
                    items:
                      type: object
                      required: [event]
                      properties:
                        event: { type: string, description: "An `Event` of the native protocol, in Base64." }
                        info: { type: string, description: "The `TaskInfo` of its task at the end, if that is remembered, in Base64." }
                        held: { type: boolean, description: It is the claim under which the task was held at the end. }
                        state: { type: string, description: "That of its task at the end, if that was unfinished and this event enqueued, stopped or finished one of that id." }
                        task: { type: string, description: That task's line for `viewq import`. }
        default: { $ref: "#/components/responses/Error" }

  /v1/node/backup/{group}:
    post:
      tags: [Inspection]
      operationId: beginBackup
      summary: Freeze this node's replica of a group, as `viewq backup` does
      parameters: [{ name: group, in: path, required: true, schema: { type: integer, format: int32, minimum: 0 } }]
      requestBody:
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                sites:
                  description: Says that the caller will also copy the groups of sites and of splits. A cluster with any requires it.
                  type: [boolean, "null"]
                copy:
                  description: Freeze a standby's copy instead, once it has all that the site had acknowledged.
                  type: [boolean, "null"]
                stale:
                  description: With `copy`, take it as it is.
                  type: [boolean, "null"]
            example: {}
      responses:
        "200":
          description: Where it was frozen, for a backup's manifest.
          content:
            application/json:
              schema:
                type: object
                required: [group, index, position, time_millis, digest, era, next]
                properties:
                  group: { type: integer, format: int32 }
                  index: { type: integer, format: int64 }
                  position: { type: integer, format: int64 }
                  time_millis: { type: integer, format: int64 }
                  digest: { type: integer, format: int64, description: "It uses all 64 bits, so JavaScript's numbers would round it." }
                  era: { type: integer, format: int64 }
                  splits: { type: integer, format: int32, description: How many the group and its ancestors had been through. }
                  level: { type: integer, format: int32, description: "The group's, or 0 for the first." }
                  checksum: { type: integer, format: int64, description: "CRC-32C of the numbers above, each as 8 big-endian bytes, but without `splits` or `level` if that is 0." }
                  next: { type: string, description: The first chunk's cursor. }
                  age_ms: { type: integer, format: int64, description: "With `stale`, how long ago the copy last had all that was acknowledged. Otherwise 0." }
        default: { $ref: "#/components/responses/Error" }

  /v1/node/chunks/{cursor}:
    post:
      tags: [Inspection]
      operationId: readBackup
      summary: Take the next chunk of a frozen replica. A cursor works once, within 5 minutes, or 30 seconds if its place is needed
      parameters: [{ name: cursor, in: path, required: true, schema: { type: string } }]
      requestBody: { $ref: "#/components/requestBodies/Empty" }
      responses:
        "200":
          description: A chunk, or nothing after the last.
          headers:
            Viewq-Next: { description: The next cursor., schema: { type: string } }
          content: { application/octet-stream: { schema: { type: string, format: binary } } }
        default: { $ref: "#/components/responses/Error" }

  /v1/cluster/map:
    get:
      tags: [Inspection]
      operationId: getMap
      summary: Read this node's copy of the cluster's map
      responses:
        "200":
          description: It may be a moment behind the directory.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/MapPage" }
        default: { $ref: "#/components/responses/Error" }

  /v1/cluster/founder:
    get:
      tags: [Inspection]
      operationId: getFounder
      summary: Read which first node the added nodes keep calling
      responses:
        "200":
          description: It is empty if the cluster's first files could found nothing.
          content:
            application/json:
              schema:
                type: object
                properties:
                  node: { type: string }
                  address: { type: string }
        default: { $ref: "#/components/responses/Error" }

  /v1/cluster/changes:
    post:
      tags: [Inspection]
      operationId: changeCluster
      summary: Change the nodes, or revoke tokens
      description: |
        Needs an admin's token. Repeating a change does no more than making it once.
        A revocation gets 200 only once every group has it, and until then 503 `revocation_unconfirmed`.

        | `action` | its other fields |
        |---|---|
        | `add` | `nodes: [{address, rack?, site?}]` |
        | `drain`, `undrain`, `remove` | `nodes: [NAME]` |
        | `replace` | `node`, `address` |
        | `replace_site` | `site`; `nodes: [NAME]`, all that it has; `heirs: [{address, rack?}]`. It gives their data up, even if they serve |
        | `remove_site` | `site`; `abandoned?`, the groups whose data there is given up. It counts no tasks |
        | `rebalance`, `upgrade` | |
        | `move_zones` | `zones: [NAME]`, `site?`. Refused if a disk lacks room for the copy or, without `force`, if a node that needs one is silent |
        | `split` | `group`; `earlier?`, how often it has been halved before; `salt?`, which picks the half; `acknowledge?`, which marks it until an `acknowledge_split`. Likewise |
        | `acknowledge_split` | `child` |
        | `add_standby` | `site`, `host`, `mbit`, `replicas?` |
        | `remove_standby` | `site`. It deletes the copies even if they are the site's last |
        | `switch_site` | `site`, `to`. It does not look at the standby's lag |
        | `promote` | `site`, `to`. It looks neither at the site nor at the copies, and the groups then wait for a recovery |
        | `vouch_for_fence` | `site`, `version` of the map. It says that the old nodes are stopped |
        | `discard_old_data` | `site`, `version` of the map. It deletes what promotions up to then have kept |
        | `revoke` | `tokens: [ID]` |
        | `remind` | `map`, an older one with nodes, sites, splits or revocations that a recovery has lost |
        | `adopt` | `map`. Likewise, even if recovered groups must give up zones that they have served since |
      requestBody:
        required: true
        content:
          application/json:
            example: { change: { action: rebalance }, dry_run: true }
            schema:
              type: object
              required: [change]
              additionalProperties: false
              properties:
                change: { type: object, required: [action] }
                dry_run: { type: boolean, default: false }
                force: { type: boolean, default: false, description: Even if one rack could then stop a group. }
      responses:
        "200":
          description: The map with the change in it. Replicas move afterwards.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/MapPage" }
        default: { $ref: "#/components/responses/Error" }

  /v1/node/directory:
    get:
      tags: [Inspection]
      operationId: getDirectoryReplica
      summary: Read this node's replica of the directory group
      responses:
        "200":
          description: As for a data group. A node that has none answers 404.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/History" }
        default: { $ref: "#/components/responses/Error" }

  /v1/node/forgotten:
    get:
      tags: [Inspection]
      operationId: getForgotten
      summary: List what this node knows and a recovered directory does not
      responses:
        "200":
          description: The lists are empty unless the directory has been recovered.
          content:
            application/json:
              schema:
                type: object
                required: [node, directory_era, fenced, histories, strangers, stalled]
                properties:
                  node: { type: string }
                  directory_era: { type: integer, format: int64, description: That of the last recovery of which it has heard. }
                  stalled: { type: array, description: Its forgotten groups that have no majority. }
                  fenced: { type: boolean, description: Whether it answers no client for that reason. }
                  histories:
                    type: array
                    description: Each forgotten `map`, with its `grants` in words, any `obstacle` to adopting it, and its `second_owners`.
                  strangers: { type: array, description: The addresses of forgotten nodes that have lately called this one. }
        default: { $ref: "#/components/responses/Error" }

  /v1/node/forgotten/discard:
    post:
      tags: [Inspection]
      operationId: discardForgotten
      summary: Give that up, as `viewq cluster discard` does after its checks
      requestBody: { $ref: "#/components/requestBodies/Empty" }
      responses:
        "200":
          description: A fenced node has saved its tasks, now stops, and sets its data aside at its next start.
          content:
            application/json:
              schema:
                type: object
                required: [task_files]
                properties:
                  task_files: { type: array, description: Their paths in the data directory. }
        default: { $ref: "#/components/responses/Error" }

  /v1/node/directory/found:
    post:
      tags: [Inspection]
      operationId: foundCluster
      summary: Vouch that the cluster has never served, as `viewq cluster found` does
      requestBody: { $ref: "#/components/requestBodies/Empty" }
      responses:
        "200":
          description: Whether the node knows by now that the cluster has been founded.
          content:
            application/json:
              schema:
                type: object
                required: [founded]
                properties:
                  founded: { type: boolean }
        default: { $ref: "#/components/responses/Error" }

  /v1/node/directory/recover:
    post:
      tags: [Inspection]
      operationId: recoverDirectory
      summary: Vouch for the directory's disks, if it is waiting here
      requestBody: { $ref: "#/components/requestBodies/Empty" }
      responses:
        "200":
          description: Whether it was waiting.
          content:
            application/json:
              schema:
                type: object
                required: [recovering, refusal]
                properties:
                  recovering: { type: boolean }
                  refusal: { type: string, description: "Why it would not begin the directory again, or empty." }
        default: { $ref: "#/components/responses/Error" }

components:
  securitySchemes:
    token:
      description: From `viewq token`. A cluster on loopback, or one made with `--insecure`, needs none.
      type: http
      scheme: bearer
      bearerFormat: JWT

  parameters:
    Zone: { name: zone, in: path, required: true, schema: { $ref: "#/components/schemas/Name" } }
    Queue: { name: queue, in: path, required: true, schema: { $ref: "#/components/schemas/Name" } }
    OperationId:
      name: Idempotency-Key
      in: header
      required: true
      description: The operation's ID, `SESSION:SEQ`.
      schema: { type: string, pattern: '^"?.+:[0-9]+"?$' }
    Payloads:
      name: Viewq-Payloads
      in: header
      description: Makes each claim's payload null, so that a late answer can be checked by a small read.
      schema: { const: omit }
    AfterEvents:
      name: after
      in: query
      description: The `next` of the previous page, or `now`. Without it, the oldest event that is kept comes first.
      schema: { type: string }
    EventLimit: { name: limit, in: query, schema: { $ref: "#/components/schemas/EventLimit" } }
    EventWait:
      name: wait_ms
      in: query
      description: How long to wait for the first event.
      schema: { type: integer, format: int32, minimum: 0, maximum: 60000 }
    ZonePrefix:
      name: zone_prefix
      in: query
      description: Only zones whose names begin with this. A token sees only its own.
      schema: { type: string }
    Limit:
      name: limit
      in: query
      schema: { type: integer, format: int32, minimum: 1, maximum: 1000, default: 100 }
    After:
      name: after
      in: query
      description: The `next` of the previous page.
      schema: { type: string }

  headers:
    Echo:
      description: |
        The request's own key, if it had one of up to 256 printable ASCII characters and arrived
        whole. An answer with any other key is to another request.
      schema: { type: string }

  requestBodies:
    Empty:
      content:
        application/json:
          schema: { type: object, additionalProperties: false, properties: {} }
          example: {}

  responses:
    Changed:
      description: The task's new state.
      headers: { Idempotency-Key: { $ref: "#/components/headers/Echo" } }
      content: { application/json: { schema: { $ref: "#/components/schemas/Changed" } } }
    AllEvents:
      description: One page.
      content:
        application/json:
          schema:
            allOf: [$ref: "#/components/schemas/EventPage"]
            required: [unavailable_groups]
            properties:
              unavailable_groups:
                description: The groups that could not answer. Their events come on later pages.
                type: array
                items: { type: integer, format: int32 }
    Marked:
      description: The task's state, and whether its holder has been asked to stop.
      headers: { Idempotency-Key: { $ref: "#/components/headers/Echo" } }
      content:
        application/json:
          schema:
            allOf: [$ref: "#/components/schemas/Changed"]
            required: [cancel_requested]
            properties:
              revoked: { $ref: "#/components/schemas/Revoked" }
              cancel_requested: { type: boolean }
    Error:
      description: |
        | status | code | what the client knows |
        |---|---|---|
        | 404 | `task_not_found` | The final result. Nothing changed. |
        | 409 | `stale_token`, `task_unavailable` | The final result. Nothing changed. |
        | 409 | `operation_aborted` | It was resolved as aborted. |
        | 409 | `generation_mismatch` | The opening changed nothing. Send it again, and replace `generation`. |
        | 409 | `change_refused` | A change of the cluster is mistaken or unsafe. Nothing changed. |
        | 503 | `revocation_unconfirmed` | The token is revoked, but the groups that are named may still take it. Send the change again. |
        | 400 | `invalid_request` | This copy was not applied, though an earlier one may have been. The ID is not used up. |
        | 401 | `unauthenticated` | The same. |
        | 403 | `forbidden` | The same. |
        | 404 | `not_found` | The same: a wrong path. |
        | 405 | `method_not_allowed` | The same. |
        | 408 | `request_timeout` | The same: the request arrived too slowly. |
        | 413 | `too_large` | The same. |
        | 415 | `unsupported_encoding` | The same: the body is compressed. |
        | 421 | `wrong_cluster` | The same: `Viewq-Cluster` names another cluster. |
        | 422 | `operation_mismatch` | The ID belongs to a different operation. This copy was not applied. |
        | 410 | `session_superseded` | Not applied, and it never will be. |
        | 410 | `operation_expired`, `session_expired` | Too late to tell. Look the task up. |
        | 410 | `events_expired` | Events after the cursor are gone. The error's `next` skips only those. |
        | 429 | `overloaded` | This copy will never be applied. Send the same ID again. |
        | 503 | `no_quorum`, `not_ready` | The same. |
        | 507 | `disk_full` | The same. |
        | 504 | `outcome_unknown` | It may yet be applied. Send the same ID again. |
      headers:
        Idempotency-Key: { $ref: "#/components/headers/Echo" }
        Retry-After:
          description: Seconds to wait, with every 429, 503 and 507.
          schema: { type: integer, format: int32 }
      content: { application/json: { schema: { $ref: "#/components/schemas/Error" } } }

  schemas:
    Name:
      description: Case-sensitive, up to 200 bytes of UTF-8, without control characters.
      type: string
      minLength: 1
      maxLength: 200
    TaskId:
      description: A name, or an id that the server made up. That of a `reply_to` task has a control character.
      type: string
      minLength: 1
    QueueNames:
      description: The first that has tasks is used first.
      type: array
      minItems: 1
      maxItems: 32
      items: { $ref: "#/components/schemas/Name" }
    Payload: { description: "Any JSON, up to 256 KiB and 64 levels deep." }
    Reason: { type: string, maxLength: 4096, description: Up to 4 KiB. }
    Token: { type: integer, format: int64, description: Comes with the claim. }
    ClaimOrder:
      description: "`priority` takes the most urgent task of all the queues, and among equals that of the earlier queue."
      enum: [queues, priority]
      default: queues
    Max: { type: integer, format: int32, minimum: 1, maximum: 1000, default: 1 }
    Wait:
      description: How long to wait for the first task. A wait ends after 55 s at most, or with its token.
      type: integer
      format: int32
      minimum: 0
      maximum: 60000
      default: 0
    Priority:
      description: The lowest goes first.
      type: integer
      format: int64
      minimum: -9007199254740991
      maximum: 9007199254740991
    Delay: { type: integer, format: int64, minimum: 0, maximum: 9007199254740991 }
    Lease: { type: integer, format: int64, minimum: 1, maximum: 9007199254740991 }
    Count: { type: integer, format: int64, minimum: 0 }
    Next: { type: string, description: Pass it as `after`. The last page has none. }
    Nodes: { type: array, items: { type: string, examples: [n1] } }
    Groups: { type: array, items: { type: integer, format: int32 } }
    State: { enum: [ready, delayed, blocked, claimed, overdue, dead, completed, cancelled] }
    Cause:
      enum:
        [failover, handover, cold_start, full_roster, recovered, new_era, founded, resumed, joined, removed,
         wished, enlisted, seated, released, restored, split]

    Where:
      description: >-
        In place of `task`: all tasks that have this tag and are in this queue as the operation begins.
        It is answered when it is done. Until then its copies may get 504, and it goes on regardless.
      type: object
      additionalProperties: false
      minProperties: 1
      properties:
        tag: { $ref: "#/components/schemas/Name" }
        queue: { $ref: "#/components/schemas/Name" }
        arrivals: { type: integer, format: int64, minimum: 0, description: "From a read of the tag, or else the queue, with the header `Viewq-Episodes: true`. If it has risen, the answer is `task_unavailable`. It needs level 2." }
        deaths: { type: integer, format: int64, minimum: 0, description: "Likewise." }
    Completion:
      type: object
      additionalProperties: false
      required: [task, token]
      properties:
        task: { $ref: "#/components/schemas/TaskId" }
        token: { $ref: "#/components/schemas/Token" }
        result: { $ref: "#/components/schemas/Payload" }
    NewTask:
      type: object
      additionalProperties: false
      required: [payload]
      properties:
        id: { $ref: "#/components/schemas/Name", description: Made up if absent. }
        payload: { $ref: "#/components/schemas/Payload" }
        priority: { $ref: "#/components/schemas/Priority" }
        delay_ms: { $ref: "#/components/schemas/Delay" }
        lock:
          $ref: "#/components/schemas/Name"
          description: Of a zone's tasks with one lock, only as many as its capacity are held at a time.
        locks:
          description: In place of `lock`. A claim takes all or none.
          type: array
          maxItems: 8
          uniqueItems: true
          items: { $ref: "#/components/schemas/Name" }
        tag: { $ref: "#/components/schemas/Name", description: "Such as its wave's. See `where`." }
        after:
          description: It is blocked until these tasks are completed, and cancelled if one of them is.
          type: array
          maxItems: 100
          items: { $ref: "#/components/schemas/TaskId" }
        on_cancelled:
          description: With `continue`, it only stops waiting for a task in `after` that is cancelled.
          enum: [cancel, continue]
        reply_to:
          $ref: "#/components/schemas/Name"
          description: The queue that gets `{task, state, worker?, result?}` for its outcome.

    Ordered:
      type: object
      required: [position]
      properties:
        position: { $ref: "#/components/schemas/Count", description: A place in the group's order. }
    Written:
      allOf: [$ref: "#/components/schemas/Ordered"]
      properties:
        replayed: { const: true, description: This is the answer to an earlier copy. }
    Changed:
      allOf: [$ref: "#/components/schemas/Written"]
      required: [state]
      properties:
        state: { $ref: "#/components/schemas/State" }
    Claimed:
      type: object
      properties:
        tasks: { type: array, items: { $ref: "#/components/schemas/Claim" } }
        revoked: { $ref: "#/components/schemas/Revoked" }
    Revoked:
      description: >-
        In a replayed or resolved claim, or a replayed extension, the tasks that the worker no
        longer holds. An extension also names its task if its session has been superseded. Skip them.
      type: array
      items: { type: string }
    Claim:
      type: object
      required: [id, queue, payload, priority, attempt, token, lease_ms]
      properties:
        id: { type: string }
        queue: { type: string }
        payload: { $ref: "#/components/schemas/Payload" }
        priority: { $ref: "#/components/schemas/Priority" }
        attempt: { type: integer, format: int32, minimum: 1 }
        token: { $ref: "#/components/schemas/Token" }
        lease_ms: { $ref: "#/components/schemas/Count", description: "In `held`, what remains." }
        resumed: { $ref: "#/components/schemas/Count", description: "In `held`, how many sessions its worker has opened while holding it." }
        lock: { type: string }
        locks: { $ref: "#/components/schemas/Locks" }
        tag: { type: string }
        enqueued_at: { $ref: "#/components/schemas/Time" }
    Locks:
      description: Present if the task was enqueued with `locks`. Its `lock` is then the first of them.
      type: array
      items: { type: string }
    Capacity:
      description: How many tasks may hold the lock at once. The default is 1, and 0 closes it. Lowering it evicts nobody.
      type: integer
      format: int32
      minimum: 0
      maximum: 1000000
    Generation:
      type: integer
      format: int64
      minimum: 0
      description: The number in the name of the worker's newest session; 0 if none is alive.
    Holdings:
      type: object
      required: [worker, held]
      properties:
        worker: { type: string }
        held: { type: array, items: { $ref: "#/components/schemas/Claim" } }
        held_truncated: { const: true, description: "`held` ends at 100,000 tasks or 16 MiB." }
    Task:
      type: object
      required: [id, queue, state, priority, attempt, cancel_requested]
      properties:
        id: { type: string }
        queue: { type: string }
        state: { $ref: "#/components/schemas/State" }
        priority: { $ref: "#/components/schemas/Priority" }
        attempt: { type: integer, format: int32, minimum: 0 }
        cancel_requested: { type: boolean }
        payload: { $ref: "#/components/schemas/Payload", description: Absent once it has finished. }
        lock: { type: string }
        locks: { $ref: "#/components/schemas/Locks" }
        tag: { type: string }
        holder: { type: string }
        result: { $ref: "#/components/schemas/Payload" }
        reason: { type: string, description: That of the last `requeue` or `release`. }
        waiting_for: { type: array, items: { type: string }, description: "If it is blocked, what is left of its `after`." }
        on_cancelled: { enum: [continue], description: Absent for `cancel`. }
        resumed: { type: integer, format: int32, minimum: 1, description: How many sessions its holder has opened while holding it. }
        crash_looping: { const: true, description: "`resumed` has passed its queue's `max_attempts`." }
        episode: { type: integer, format: int64, minimum: 1, description: "For a held or dead task, in a search or with the header `Viewq-Episodes: true`. Each claim, and each death, has another." }
        enqueued_at: { $ref: "#/components/schemas/Time" }
        claimed_at: { $ref: "#/components/schemas/Time", description: Of its last claim. }
        finished_at: { $ref: "#/components/schemas/Time" }
        due_at: { $ref: "#/components/schemas/Time", description: The end of its delay or lease. }
    Time:
      description: By the sequencer's wall clock, in UTC. What happened before the upgrade to 0.3.0 has none.
      type: string
      format: date-time
    Event:
      type: object
      required: [zone, task, queue, event, at, position, attempt]
      properties:
        zone: { type: string }
        task: { type: string }
        queue: { type: string }
        event:
          enum: [enqueued, claimed, requeued, overdue, released, updated, unblocked, cancel_requested, dead, cancelled, completed]
        at: { $ref: "#/components/schemas/Time" }
        position: { $ref: "#/components/schemas/Count", description: That of the operation or timer. One can make many events. }
        attempt: { type: integer, format: int32, minimum: 0 }
        worker: { type: string, description: "The task's holder, also if this change took it away." }
        by: { type: string, description: The worker whose session made the change. A timer has none. }
        lock: { type: string }
        locks: { $ref: "#/components/schemas/Locks" }
        tag: { type: string }
        reason: { type: string }
        result: { $ref: "#/components/schemas/Payload" }
    EventLimit: { type: integer, format: int32, minimum: 1, maximum: 10000, description: "By default 1,000 for one zone, and 10,000 for all." }
    EventPage:
      type: object
      required: [events, next, more]
      properties:
        events: { type: array, items: { $ref: "#/components/schemas/Event" } }
        next: { type: string, description: The `after` of the following page. }
        more: { type: boolean, description: Whether the page ended before the present. }
    Settings:
      type: object
      required: [queue, paused, lease_ms, max_attempts, on_overdue]
      properties:
        queue: { $ref: "#/components/schemas/Name" }
        paused: { type: boolean, description: A paused queue gives out nothing. }
        lease_ms: { $ref: "#/components/schemas/Lease" }
        backoff_ms:
          $ref: "#/components/schemas/Delay"
          description: A requeue's delay after the first counted attempt. Each further one doubles it.
        max_backoff_ms: { $ref: "#/components/schemas/Delay" }
        max_attempts:
          description: A task that is requeued after so many claims is dead.
          type: integer
          format: int32
          minimum: 1
          maximum: 2147483647
        requeue_grace_ms: { $ref: "#/components/schemas/Delay", description: Absent while there is no limit. }
        on_overdue:
          description: Whether a task stays with its holder when the lease runs out.
          enum: [hold, requeue]
    Queue:
      allOf: [$ref: "#/components/schemas/Settings"]
      required: [ready, delayed, claimed, overdue, dead, completed, cancelled]
      properties:
        ready: { $ref: "#/components/schemas/Count" }
        delayed: { $ref: "#/components/schemas/Count" }
        claimed: { $ref: "#/components/schemas/Count" }
        overdue: { $ref: "#/components/schemas/Count" }
        dead: { $ref: "#/components/schemas/Count" }
        completed: { $ref: "#/components/schemas/Count", description: Until the queue is forgotten. }
        cancelled: { $ref: "#/components/schemas/Count", description: Until the queue is forgotten. }
        arrivals: { $ref: "#/components/schemas/Count", description: "For `where`, with the header `Viewq-Episodes: true`." }
        deaths: { $ref: "#/components/schemas/Count", description: Likewise. }
        blocked: { $ref: "#/components/schemas/Count" }
        crash_looping: { type: integer, format: int64, minimum: 1, description: How many of its held tasks have that flag. }
        quarantined: { $ref: "#/components/schemas/Quarantined" }
        oldest_ready_ms: { $ref: "#/components/schemas/Count", description: "For how long its oldest ready task has been ready, if it has any." }
        oldest_ready_is_bound: { type: boolean, description: "Present if the true wait may be longer: the queue has over 100 priorities, a recall is passing its oldest tasks, or a long list had no time left to find `oldest_ready_ms`." }
    InZone:
      type: object
      required: [zone]
      properties:
        zone: { type: string }
    Swept:
      type: object
      required: [unavailable_groups]
      properties:
        unavailable_groups:
          $ref: "#/components/schemas/Groups"
          description: Those that this page passed over for lack of a quorum.
        zone_prefix:
          type: string
          description: The prefix that was searched, if the request or its token has one.
        next: { $ref: "#/components/schemas/Next" }

    Quarantine:
      type: object
      required: [group, era, kept_position, resumed_prefixes]
      properties:
        group: { type: integer, format: int32 }
        era: { type: integer, format: int64, description: It differs for each recovery or restore of the group. }
        kept_position: { $ref: "#/components/schemas/Count", description: Later ones may have been acknowledged and lost. }
        resumed_prefixes: { type: array, items: { type: string }, description: Those that overlap the zones of the request and of its token. }
    Quarantined: { const: true, description: "No task is given out, and no holder goes on, until a resume." }

    Error:
      type: object
      required: [error]
      properties:
        error:
          type: object
          required: [code, message]
          properties:
            code: { type: string }
            message: { type: string, description: The cause and what to do. }
            cause: { type: string, description: "`quarantined`, with `no_quorum` or `task_unavailable`, if the zone waits for a resume. For an `add_after`: `not_blocked`, `cycle` or `too_many_steps`." }
            state: { $ref: "#/components/schemas/State" }
            holder: { type: string }
            locks: { type: array, items: { type: string }, description: Those of the task's locks that have no place left. }
            task: { type: string, description: "The first of the `tasks` of a `complete`, or of the ids to wait for, that was refused." }
            generation: { $ref: "#/components/schemas/Generation" }
            next: { type: string }
        position: { $ref: "#/components/schemas/Count" }
        replayed: { const: true }

    Speaker:
      type: object
      required: [cluster_id, node]
      properties:
        cluster_id: { type: string }
        node: { type: string, description: The node that answers. }
    Addresses:
      type: array
      items:
        type: object
        required: [node, host, port]
        properties:
          node: { type: string }
          host: { type: string }
          port: { type: integer, format: int32 }
    Placement:
      type: object
      required: [group, replicas]
      properties:
        group: { type: integer, format: int32 }
        replicas: { $ref: "#/components/schemas/Nodes" }
        sequencer: { type: string, description: As far as this node knows. }
    View:
      type: object
      required: [id, members, sequencer, cause]
      properties:
        id: { $ref: "#/components/schemas/Count" }
        members: { $ref: "#/components/schemas/Nodes" }
        sequencer: { type: string }
        cause: { $ref: "#/components/schemas/Cause" }
    Replica:
      type: object
      required: [group, role, view, delivered, digest, ready]
      properties:
        group: { type: integer, format: int32 }
        role: { enum: [sequencer, follower, joining] }
        view:
          description: The last one delivered.
          oneOf: [$ref: "#/components/schemas/View", type: "null"]
        delivered: { $ref: "#/components/schemas/Count" }
        digest: { type: string, description: A running hash of all that was delivered. }
        ready: { type: boolean }
        quarantined: { $ref: "#/components/schemas/Quarantined" }
        waiting_for: { type: string }
        awaits: { type: string, description: "The kind of `waiting_for`, for programs: `directory`, `mended_program` or `other`." }
        log_end: { type: string, description: Absent if it holds nothing of the group. }

    History:
      allOf: [$ref: "#/components/schemas/Replica"]
      required: [views]
      properties:
        views:
          type: array
          items:
            allOf: [$ref: "#/components/schemas/View", $ref: "#/components/schemas/Ordered"]
            required: [reason, digest]
            properties:
              reason: { type: string }
              digest: { type: string }
    Sites:
      description: Absent if the cluster has none.
      type: array
      items:
        type: object
        required: [site, nodes, groups]
        properties:
          site: { type: string }
          nodes: { $ref: "#/components/schemas/Nodes" }
          groups: { $ref: "#/components/schemas/Groups" }
    MapPage:
      type: object
      required: [settings, map]
      properties:
        settings: { type: object, description: What was fixed at `init`. }
        map:
          type: object
          required: [version, nodes, last_number, ring, groups, revoked]
          properties:
            version: { $ref: "#/components/schemas/Count" }
            nodes:
              type: array
              items:
                type: object
                required: [node, address, rack, state]
                properties:
                  node: { type: string }
                  address: { type: string }
                  rack: { type: string }
                  site: { type: string }
                  state: { enum: [joining, active, draining, leaving] }
                  unheard: { type: boolean, description: Since the directory was recovered. }
                  emptied: { type: boolean, description: It has been drained of groups' only copies. }
            last_number: { type: integer, format: int32, description: A new node gets the next. }
            skipped_numbers: { type: array, description: "The `first` and `last` of those that nodes may have which a recovery forgot." }
            next_group: { type: integer, format: int32, description: "At level 2, new groups skip the numbers below this, which groups may have that a recovery forgot." }
            level: { type: integer, format: int32, description: Absent at level 1. }
            ring: { $ref: "#/components/schemas/Nodes" }
            sites:
              type: array
              items:
                type: object
                required: [name, first_group, groups, ring]
                properties:
                  name: { type: string }
                  first_group: { type: integer, format: int32 }
                  groups: { type: integer, format: int32, description: How many it has. }
                  ring: { $ref: "#/components/schemas/Nodes" }
                  added: { type: integer, format: int64, description: "The version that added it, if any did." }
                  kept_zones: { type: object, description: The group of each zone that stayed outside. }
                  last_number: { type: integer, format: int64, description: Its positions and claim tokens begin above this. }
                  serves_at: { type: string, description: "The other site whose nodes have its groups, after a switch or a promotion." }
                  standby: { type: object, description: "Its `host`, `mbit` and `nodes`. While copies move, also the `former` nodes and the `awaited` ones. `switching` says that the groups are moving to the former ones." }
                  fences:
                    description: "One for each promotion or replacement, until its old nodes have stopped and their data is discarded. It has the `state`, and each group's old `nodes` and `kept_to` position."
                    type: array
                    items: { type: object }
            planned_sites:
              description: Those that have been added, and have no groups yet.
              type: array
              items:
                type: object
                required: [name, version, called_off, awaited, kept_zones]
                properties:
                  name: { type: string }
                  version: { type: integer, format: int64 }
                  called_off: { type: boolean }
                  awaited:
                    description: The groups that have yet to give up its zones.
                    type: array
                    items: { type: integer, format: int32 }
                  kept_zones: { type: object }
                  last_number: { type: integer, format: int64 }
                  may_have_served: { type: boolean, description: The directory has been recovered since. }
            splits:
              description: One is over once its child is `founded`. One that was called off stays until its parent's next.
              type: array
              items:
                type: object
                required: [version, parent, child, zones, salt, site, stage, copied]
                properties:
                  version: { type: integer, format: int64 }
                  parent: { type: integer, format: int32 }
                  child: { type: integer, format: int32 }
                  zones:
                    description: Those that the child takes. If there are none, it takes the half that `salt` picks.
                    type: array
                    items: { type: string }
                  salt: { type: integer, format: int32 }
                  site: { type: string }
                  stage: { enum: [copying, decided, called_off] }
                  copied: { $ref: "#/components/schemas/Nodes" }
                  unacknowledged: { type: boolean, description: Its proposer has yet to say that it knows the outcome. }
                  parent_era: { type: integer, format: int64, description: "The era that the parent had reached by then, unless that is 0." }
            groups:
              description: "By number: the shared groups, the directory, and those of sites and splits. A number that was skipped names only n999999999, which is no node. An adopted group lists the `second_owners` that have yet to give up its zones, and the `least_era` that it must have begun to serve them."
              type: array
              items:
                type: object
                required: [assignment, target, founded]
                properties:
                  assignment: { type: object, description: Its replicas and the move under way. }
                  target: { $ref: "#/components/schemas/Nodes" }
                  founded: { type: boolean, description: Whether it has ever served. }
                  grant: { type: object, description: The last era that the directory has granted it for a recovery or restore. }
                  least_era: { type: integer, format: int64, description: It serves only in this era or a later one. }
            revoked: { type: array, items: { type: string } }
    Unfenced:
      description: The promoted or replaced sites whose old nodes may still be serving. Absent if there are none.
      type: array
      items: { type: string }
    Standbys:
      type: array
      items:
        type: object
        required: [site, serves_at, host, mbit, state, groups, whole_groups, keepers]
        properties:
          site: { type: string }
          serves_at: { type: string, description: "The site whose nodes have its groups, which is usually itself." }
          host: { type: string, description: The site that keeps the copies. }
          mbit: { type: integer, format: int32 }
          state: { type: string, description: "`current`, `behind`, `copying`, `stopped`, `switching`, or `unknown` if no keeper has answered. From a promotion until its discard, `unfenced`, `vouched` or `fenced`." }
          lag_ms: { type: integer, format: int64, description: "Since it last held all that the site had acknowledged, or else was begun." }
          groups: { type: integer, format: int32, description: How many it is to have. }
          whole_groups: { type: integer, format: int32, description: How many it has. }
          keepers:
            description: The nodes that have the copies, the least lagging first.
            type: array
            items:
              type: object
              required: [node, state, problem]
              properties:
                node: { type: string }
                state: { type: string }
                lag_ms: { type: integer, format: int64 }
                problem: { type: string, description: "Why it did not answer or is stopped, or empty." }

    Overview:
      allOf: [$ref: "#/components/schemas/Speaker"]
      required: [nodes, groups, directory, events]
      properties:
        rates:
          $ref: "#/components/schemas/Rates"
          description: Absent until each node that answers has given two reports.
        nodes: { type: array, items: { $ref: "#/components/schemas/NodeHealth" } }
        groups: { type: array, items: { $ref: "#/components/schemas/GroupHealth" } }
        directory:
          $ref: "#/components/schemas/GroupHealth"
          description: The group that keeps the cluster's map.
        sites: { $ref: "#/components/schemas/Sites" }
        standbys: { $ref: "#/components/schemas/Standbys" }
        unfenced: { $ref: "#/components/schemas/Unfenced" }
        events:
          description: View changes with one reason within 5 seconds; the last 100, newest first.
          type: array
          items:
            type: object
            required: [at_ms, cause, reason, groups, partial]
            properties:
              at_ms: { $ref: "#/components/schemas/Count", description: Since 1970. }
              cause: { $ref: "#/components/schemas/Cause" }
              reason: { type: string }
              groups: { $ref: "#/components/schemas/Groups" }
              partial: { type: boolean, description: "Groups may be missing, since no node remembers them so far back." }
    Rates:
      description: Since the survey's previous round. Waits are 0 if there were no requests.
      type: object
      required: [requests, refused, median_wait_ms, p99_wait_ms]
      properties:
        requests: { type: number, description: A second. }
        refused: { type: number, description: "Those that got 429, 503, 504 or 507." }
        median_wait_ms: { type: number }
        p99_wait_ms: { type: number }
    NodeHealth:
      description: Until it has been asked, a node has neither `vitals` nor a `problem`.
      type: object
      required: [node, address, state]
      properties:
        node: { type: string }
        address: { type: string }
        state: { type: string, enum: [joining, active, draining, drained, leaving] }
        problem: { type: string, description: Why it gave no report. }
        program: { $ref: "#/components/schemas/Program" }
        rates: { $ref: "#/components/schemas/Rates" }
        vitals:
          type: object
          required: [ready, stuck, disk_low, disk_free_bytes, connections]
          properties:
            ready: { type: boolean }
            stuck: { type: boolean }
            disk_low: { type: boolean }
            disk_free_bytes: { $ref: "#/components/schemas/Count" }
            connections: { $ref: "#/components/schemas/Count" }
    Program:
      description: What a node runs.
      type: object
      required: [version, highest_level, level, replicas_behind]
      properties:
        version: { type: string }
        highest_level: { type: integer, format: int32, description: The highest at which that version can work. }
        level: { type: integer, format: int32, description: "The cluster's, as far as the node knows. Above 1, the map has it too." }
        replicas_behind: { type: integer, format: int32, description: How many of the node's replicas have yet to reach it. }
    GroupHealth:
      type: object
      required: [group, state, can_lose, view, ready, not_ready]
      properties:
        group: { type: integer, format: int32 }
        state: { enum: [serving, waiting, unknown] }
        quarantined: { $ref: "#/components/schemas/Quarantined" }
        can_lose: { type: integer, format: int32, description: How many more of its ready replicas may fail. }
        view: { $ref: "#/components/schemas/Count", description: 0 unless it serves. }
        sequencer: { type: string }
        ready: { $ref: "#/components/schemas/Nodes" }
        not_ready:
          type: array
          items:
            type: object
            required: [node, reason]
            properties:
              node: { type: string }
              reason: { type: string }
              cut_off: { type: boolean, description: "Whether it is ready by itself, and left out for its broken links." }
