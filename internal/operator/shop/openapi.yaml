openapi: 3.0.3
info:
  title: Pollen's API for a ticket shop
  version: "1"
  description: >-
    Each write has an Idempotency-Key. A repetition of a successful write, at any server and at any later time,
    changes nothing and gets the same answer. After a 429, a 503 or no answer, repeat the request with the same key.
    Any other error has changed nothing. A body has at most 8,192 bytes. Text limits count bytes of UTF-8.
security:
  - token: []
paths:
  /v1/invitations:
    post:
      operationId: invite
      summary: Invite an address
      description: >-
        An address that has a valid invitation gets that one again, with is_new false, and keeps its name and columns.
        Without groups, a sale sends other members nothing.
      parameters: [{$ref: "#/components/parameters/IdempotencyKey"}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [email]
              properties:
                email: {$ref: "#/components/schemas/Email"}
                name: {type: string, maxLength: 256}
                columns: {$ref: "#/components/schemas/RequestColumns"}
                groups: {$ref: "#/components/schemas/Groups"}
                readmit:
                  type: boolean
                  description: Gives a revoked address a new invitation, without its former groups, instead of status 409.
      responses:
        "200": {$ref: "#/components/responses/Invitation"}
        4XX: {$ref: "#/components/responses/Error"}
        "503": {$ref: "#/components/responses/Error"}
  /v1/members:
    get:
      operationId: lookUp
      summary: Look up every invitation of an address, or one member
      description: Give either email or member.
      parameters:
        - {name: email, in: query, schema: {$ref: "#/components/schemas/Email"}}
        - {name: member, in: query, schema: {$ref: "#/components/schemas/MemberNumber"}}
      responses:
        "200":
          description: The members, revoked ones included.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [members]
                properties:
                  members: {type: array, minItems: 1, items: {$ref: "#/components/schemas/Member"}}
        4XX: {$ref: "#/components/responses/Error"}
        "503": {$ref: "#/components/responses/Error"}
  /v1/replacements:
    post:
      operationId: replace
      summary: Revoke leaked invitations, and issue new ones with the same groups
      parameters: [{$ref: "#/components/parameters/IdempotencyKey"}]
      requestBody: {$ref: "#/components/requestBodies/Person"}
      responses:
        "200":
          description: One invitation for each valid device.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [invitations]
                properties:
                  invitations: {type: array, minItems: 1, items: {$ref: "#/components/schemas/Invitation"}}
        4XX: {$ref: "#/components/responses/Error"}
        "503": {$ref: "#/components/responses/Error"}
  /v1/devices:
    post:
      operationId: addDevice
      summary: Issue another invitation for an address, with the same groups
      description: An address has at most 20 devices, revoked ones included.
      parameters: [{$ref: "#/components/parameters/IdempotencyKey"}]
      requestBody: {$ref: "#/components/requestBodies/Person"}
      responses:
        "200": {$ref: "#/components/responses/Invitation"}
        4XX: {$ref: "#/components/responses/Error"}
        "503": {$ref: "#/components/responses/Error"}
  /v1/revocations:
    post:
      operationId: revoke
      summary: Revoke invitations, as after a refund
      description: The answer has the members that were still valid, so it may be empty.
      parameters: [{$ref: "#/components/parameters/IdempotencyKey"}]
      requestBody: {$ref: "#/components/requestBodies/Person"}
      responses:
        "200": {$ref: "#/components/responses/MemberNumbers"}
        4XX: {$ref: "#/components/responses/Error"}
        "503": {$ref: "#/components/responses/Error"}
  /v1/group-changes:
    post:
      operationId: changeGroups
      summary: Add members to groups, and remove them from others
      description: Give either email or member, and at least one group.
      parameters: [{$ref: "#/components/parameters/IdempotencyKey"}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                email: {$ref: "#/components/schemas/Email"}
                member: {$ref: "#/components/schemas/MemberNumber"}
                add: {$ref: "#/components/schemas/Groups"}
                remove: {$ref: "#/components/schemas/Groups"}
      responses:
        "200": {$ref: "#/components/responses/MemberNumbers"}
        4XX: {$ref: "#/components/responses/Error"}
        "503": {$ref: "#/components/responses/Error"}
components:
  securitySchemes:
    token:
      type: http
      scheme: bearer
      description: What "pollen shop issue-key" prints.
  parameters:
    IdempotencyKey:
      name: Idempotency-Key
      in: header
      required: true
      description: Names this one action, such as "order-1042-invite". It never expires.
      schema: {type: string, minLength: 1, maxLength: 255}
  requestBodies:
    Person:
      required: true
      description: Either email, for every device of that address, or member, for one.
      content:
        application/json:
          schema:
            type: object
            additionalProperties: false
            properties:
              email: {$ref: "#/components/schemas/Email"}
              member: {$ref: "#/components/schemas/MemberNumber"}
  responses:
    Invitation:
      description: The invitation.
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Invitation"}
    MemberNumbers:
      description: The valid members that the request has named.
      content:
        application/json:
          schema:
            type: object
            additionalProperties: false
            required: [members]
            properties:
              members: {type: array, items: {$ref: "#/components/schemas/MemberNumber"}}
    Error:
      description: A refusal or a failure.
      content:
        application/json:
          schema:
            type: object
            additionalProperties: false
            required: [code, message]
            properties:
              code:
                type: string
                description: >-
                  400 invalid_request; 401 unauthorized; 404 unknown_member; 404 and 405 unknown_operation;
                  409 revoked, replaced, former_address, limit_reached; 413 body_too_large; 422 unknown_group, idempotency_key_reused;
                  429 too_many_requests; 503 storage_unavailable, log_outdated, outcome_unknown.
                enum:
                  - invalid_request
                  - unauthorized
                  - unknown_member
                  - unknown_operation
                  - revoked
                  - replaced
                  - former_address
                  - limit_reached
                  - body_too_large
                  - unknown_group
                  - idempotency_key_reused
                  - too_many_requests
                  - storage_unavailable
                  - log_outdated
                  - outcome_unknown
              field: {type: string, description: "The field, parameter or header that is the cause, if one is."}
              message: {type: string}
  schemas:
    Email:
      type: string
      maxLength: 320
      description: Compared without regard to letter case or surrounding spaces.
    MemberNumber: {type: integer, format: int64, minimum: 1, maximum: 4294967295}
    Groups:
      type: array
      maxItems: 32
      items: {type: string, description: A group that "pollen group" has created.}
    Columns:
      type: object
      description: Further facts about the buyer, such as the order's number. A request has up to 16, with titles of up to 64 bytes and values of up to 256.
      additionalProperties: {type: string}
    RequestColumns:
      description: Columns, in which a number or a Boolean counts as its text. Tabs and line breaks, also in a name, become spaces. An empty array counts as an empty object.
      anyOf:
        - {type: object, additionalProperties: {anyOf: [{type: string}, {type: number}, {type: boolean}]}}
        - {type: array, maxItems: 0, items: {}}
    Invitation:
      type: object
      additionalProperties: false
      required: [member, invitation, is_new]
      properties:
        member: {$ref: "#/components/schemas/MemberNumber"}
        invitation:
          type: string
          pattern: "^(https://[^#]+#)?pollen1[a-z2-7]+$"
          description: The secret to send to the buyer. It is a link if pollen.toml has invitation_page.
        is_new: {type: boolean, description: The request with this Idempotency-Key has issued the member number.}
    Member:
      type: object
      additionalProperties: false
      required: [member, is_revoked, groups, columns]
      properties:
        member: {$ref: "#/components/schemas/MemberNumber"}
        email: {type: string, description: Absent if the member has none.}
        is_revoked: {type: boolean}
        replaced_by: {$ref: "#/components/schemas/MemberNumber"}
        invitation: {type: string, description: Absent if it is revoked.}
        groups: {type: array, items: {type: string}}
        columns: {$ref: "#/components/schemas/Columns"}
