# This file is the source of the Go types, the client and the server's routes: run `go generate .` after a change.
# An operation is answered by the handler that its operationId names. Keys that start with x-go- or x-omit shape only the Go code.
openapi: 3.0.3
info:
  title: Quorate
  version: "1"
  description: >
    Every request needs a token, as a bearer token or as the basic-auth password.
    x-scope is the scope that it needs: over the repository in the path or, if
    there is none, over all repositories. If the gateway has a forge, that decides on
    other credentials, or none, for a path under /repos/{name}. In a reference's name, in requests and
    answers alike, a byte that is not part of valid UTF-8 is written as \xNN.
servers:
  - url: /api/v1
security:
  - bearer: []
  - basic: []
paths:
  /repos:
    get:
      operationId: listRepos
      summary: List repositories in order of name. Needs read scope over all that start with the prefix.
      parameters:
        - $ref: "#/components/parameters/namePrefix"
        - $ref: "#/components/parameters/after"
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 20000, default: 100}}
        - {name: deleted, in: query, description: List deleted repositories instead., schema: {type: boolean}}
        - {name: partial, in: query, description: "Leave out the repositories that have no quorum, instead of failing, for a backup.", schema: {type: boolean}}
      responses:
        "200": {description: A page. It may be short or empty and still have a next., content: {application/json: {schema: {$ref: "#/components/schemas/RepoPage"}}}}
        default: {$ref: "#/components/responses/Error"}
  /repos/{name}:
    parameters: [{$ref: "#/components/parameters/name"}]
    get:
      operationId: showRepo
      x-go-name: Show
      summary: Describe a repository and its replicas. The ETag is the generation.
      x-scope: read
      responses:
        "200": {description: The repository., content: {application/json: {schema: {$ref: "#/components/schemas/Repo"}}}}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: createRepo
      x-go-name: Create
      summary: Create a repository or a fork. A deleted name gets 409 until it is purged.
      x-scope: create
      parameters: [{$ref: "#/components/parameters/onBehalfOf"}]
      requestBody: {content: {application/json: {schema: {$ref: "#/components/schemas/CreateRequest"}}}}
      responses:
        "200": {description: "It exists, and is unchanged.", content: {application/json: {schema: {$ref: "#/components/schemas/Summary"}}}}
        "201": {description: Created., content: {application/json: {schema: {$ref: "#/components/schemas/Summary"}}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: deleteRepo
      x-go-name: Delete
      summary: Delete a repository. It can be brought back within the nodes' history, which is 14 days by default.
      x-scope: create
      parameters: [{$ref: "#/components/parameters/ifMatch"}, {$ref: "#/components/parameters/onBehalfOf"}]
      responses: &done
        "204": {description: Done.}
        default: {$ref: "#/components/responses/Error"}
  /repos/{name}/-/undelete:
    parameters: &write [{$ref: "#/components/parameters/name"}, {$ref: "#/components/parameters/ifMatch"}, {$ref: "#/components/parameters/onBehalfOf"}]
    post:
      operationId: undeleteRepo
      x-go-name: Undelete
      summary: Bring a deleted repository back, in a new generation.
      x-scope: create
      responses: *done
  /repos/{name}/-/rename:
    parameters: *write
    post:
      operationId: renameRepo
      x-go-name: Rename
      summary: Give a repository another name, over which the caller needs create scope too. The old one redirects those who may read the new one.
      x-scope: create
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/RenameRequest"}}}}
      responses:
        "200": {description: "It has the name now, or had it already.", content: {application/json: {schema: {$ref: "#/components/schemas/Summary"}}}}
        default: {$ref: "#/components/responses/Error"}
  /repos/{name}/-/relatives:
    parameters: [{$ref: "#/components/parameters/name"}]
    get:
      operationId: listRelatives
      summary: Name the repositories that may share objects with this one, though their names differ before the ~. It is for an erasure.
      x-scope: admin
      responses:
        "200": {description: The relatives., content: {application/json: {schema: {$ref: "#/components/schemas/Relatives"}}}}
        default: {$ref: "#/components/responses/Error"}
  /repos/{name}/-/purge:
    parameters: *write
    post:
      operationId: purgeRepo
      x-go-name: Purge
      summary: Delete a repository if it is not yet deleted, and destroy its contents.
      x-scope: admin
      parameters: [{$ref: "#/components/parameters/writeVersion"}]
      responses: *done
  /repos/{name}/-/prune:
    parameters: *write
    post:
      operationId: pruneRepo
      x-go-name: Prune
      summary: Have every replica destroy the objects that no reference reaches.
      x-scope: admin
      parameters:
        - {name: Quorate-Erase, in: header, description: "Ids of objects that no push may bring again, with commas between.", schema: {type: string}}
        - {$ref: "#/components/parameters/writeVersion"}
      responses: *done
  /repos/{name}/-/resume-landings:
    parameters: *write
    post:
      operationId: resumeLandings
      summary: Let commits land on the branches that refuse all until a date in the future.
      x-scope: admin
      responses: *done
  /repos/{name}/-/remains:
    parameters: [{$ref: "#/components/parameters/name"}]
    get:
      operationId: showRemains
      x-go-name: Remains
      summary: Ask every node how far it is with the repository's prunes and purges.
      x-scope: admin
      parameters:
        - {name: object, in: query, description: Ids of objects to look for., schema: {type: array, items: {$ref: "#/components/schemas/ID"}}}
      responses:
        "200": {description: "Every replica, and any other node that has a copy or does not answer.", content: {application/json: {schema: {$ref: "#/components/schemas/Remains"}}}}
        default: {$ref: "#/components/responses/Error"}
  /repos/{name}/-/settings:
    parameters: [{$ref: "#/components/parameters/name"}]
    get:
      operationId: getSettings
      x-go-name: Settings
      summary: Show the settings.
      x-scope: create
      responses: &settings
        "200": {description: All the settings., content: {application/json: {schema: {$ref: "#/components/schemas/Settings"}}}}
        default: {$ref: "#/components/responses/Error"}
    patch:
      operationId: changeSettings
      x-go-name: Configure
      summary: Change the settings that the body has, all at once. A list is replaced whole. Lifting a restriction needs admin scope.
      x-scope: create
      parameters: [{$ref: "#/components/parameters/ifMatch"}, {$ref: "#/components/parameters/onBehalfOf"}]
      requestBody: {content: {application/json: {schema: {$ref: "#/components/schemas/Settings"}}}}
      responses: *settings
  /repos/{name}/-/description:
    parameters: [{$ref: "#/components/parameters/name"}]
    get:
      operationId: describeRepo
      x-go-name: Describe
      summary: Show all of a repository but its references, from one current state.
      x-scope: admin
      parameters:
        - {name: secrets, in: query, description: "Include the webhooks' secrets, for a backup. Needs admin scope over all repositories.", schema: {type: boolean}}
        - {name: deleted, in: query, description: "Describe it even if it was deleted or purged, for a restore.", schema: {type: boolean}}
      responses:
        "200": {description: The description., content: {application/json: {schema: {$ref: "#/components/schemas/Description"}}}}
        default: {$ref: "#/components/responses/Error"}
  /repos/{name}/-/landings:
    parameters: [{$ref: "#/components/parameters/name"}]
    get:
      operationId: listLandings
      summary: List what the branches remember of the commits that landings have consumed, for a backup. Rows are only ever added, at the end.
      x-scope: admin
      parameters: [{name: from, in: query, description: How many rows to pass over., schema: {type: integer, format: uint64, minimum: 0}}]
      responses:
        "200": {description: A page., content: {application/json: {schema: {$ref: "#/components/schemas/LandingsPage"}}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: addLandings
      summary: Add those of some rows that the repository lacks, for a restore.
      x-scope: admin
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/AddLandingsRequest"}}}}
      responses:
        "200": {description: They are added., content: {application/json: {schema: {$ref: "#/components/schemas/AddedLandings"}}}}
        default: {$ref: "#/components/responses/Error"}
  /repos/{name}/-/rewinds:
    parameters: [{$ref: "#/components/parameters/name"}]
    get:
      operationId: listRewinds
      summary: List what the branches remember of the commits that were forced off them, for a backup.
      x-scope: admin
      parameters: [{name: after, in: query, schema: {type: string}}]
      responses:
        "200": {description: A page., content: {application/json: {schema: {$ref: "#/components/schemas/RewindsPage"}}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: addRewinds
      summary: Add one page of that to what they remember, for a restore.
      x-scope: admin
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/RewindsPage"}}}}
      responses:
        "204": {description: It is added.}
        default: {$ref: "#/components/responses/Error"}
  /repos/{name}/-/stage:
    parameters: [{$ref: "#/components/parameters/name"}]
    put:
      operationId: openStage
      summary: Make the unlisted repository in which an import or a restore is built, or find the one that an earlier run has left. It starts with the repository's references, and expires after two days.
      x-scope: admin
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/StageRequest"}}}}
      responses:
        "200": {description: The stage. Git pushes and rewinds go to its name., content: {application/json: {schema: {$ref: "#/components/schemas/Summary"}}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: dropStage
      summary: Destroy the stage, if there is one.
      x-scope: admin
      responses: *done
  /repos/{name}/-/replace:
    parameters: *write
    post:
      operationId: replaceRepo
      x-go-name: Replace
      summary: Give the repository its stage's references and rewinds in one write, which creates or undeletes it if need be. It lifts no restriction of the settings.
      x-scope: admin
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/ReplaceRequest"}}}}
      responses:
        "200": {description: It is written., content: {application/json: {schema: {$ref: "#/components/schemas/Replaced"}}}}
        default: {$ref: "#/components/responses/Error"}
  /repos/{name}/-/protections:
    parameters: *write
    put:
      operationId: protect
      x-go-name: ReplaceProtection
      summary: Add a protection rule, in place of any with its pattern.
      x-scope: create
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Protection"}}}}
      responses: *settings
    patch:
      operationId: tighten
      x-go-name: Protect
      summary: Add to the rule with a pattern, or make one. What the body leaves out, or gives as false, stays as it is.
      x-scope: create
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Protection"}}}}
      responses: *settings
    delete:
      operationId: unprotect
      summary: Remove a protection rule.
      x-scope: admin
      parameters: [{name: pattern, in: query, required: true, schema: {type: string}}]
      responses: *settings
  /repos/{name}/-/refs:
    parameters: [{$ref: "#/components/parameters/name"}]
    get:
      operationId: listRefs
      summary: List references in order of name, hidden ones too, but those of hidden_from_fetch only with admin scope. Pages with one position are of one snapshot.
      x-scope: read
      parameters:
        - $ref: "#/components/parameters/namePrefix"
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/limit"
        - {name: commits, in: query, description: Add the commit that each leads to., schema: {type: boolean}}
        - {name: sort, in: query, description: "The last two go by the committer's date, and add the commits.", schema: {type: string, enum: [name, newest, oldest], default: name, x-go-type: string}}
      responses:
        "200": {description: A page., content: {application/json: {schema: {$ref: "#/components/schemas/RefPage"}}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: updateRefs
      x-go-name: SwapRefs
      summary: Compare and swap references, all or none. Only admin scope may write hidden ones.
      x-scope: write
      parameters:
        - $ref: "#/components/parameters/ifMatch"
        - $ref: "#/components/parameters/onBehalfOf"
        - $ref: "#/components/parameters/idempotencyKey"
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/UpdateRequest"}}}}
      responses:
        "200": {description: Durable on a majority., content: {application/json: {schema: {$ref: "#/components/schemas/Written"}}}}
        default: {$ref: "#/components/responses/Error"}
  /repos/{name}/-/raw:
    parameters: [{$ref: "#/components/parameters/name"}]
    get:
      operationId: getRaw
      summary: Read a file's bytes. With no path, rev is a blob's id.
      x-scope: read
      parameters:
        - $ref: "#/components/parameters/rev"
        - $ref: "#/components/parameters/path"
      responses:
        "200": {description: The file., content: {application/octet-stream: {schema: {type: string, format: binary}}}}
        "304": {$ref: "#/components/responses/Unchanged"}
        default: {$ref: "#/components/responses/Error"}
  /repos/{name}/-/tree:
    parameters: [{$ref: "#/components/parameters/name"}]
    get:
      operationId: listTree
      summary: List a folder in Git's order.
      x-scope: read
      parameters:
        - $ref: "#/components/parameters/rev"
        - $ref: "#/components/parameters/path"
        - {name: last_commits, in: query, description: "Add the commit that last changed each entry.", schema: {type: boolean}}
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/limit"
      responses:
        "200": {description: A page., content: {application/json: {schema: {$ref: "#/components/schemas/TreePage"}}}}
        "304": {$ref: "#/components/responses/Unchanged"}
        default: {$ref: "#/components/responses/Error"}
  /repos/{name}/-/commits:
    parameters: [{$ref: "#/components/parameters/name"}]
    get:
      operationId: listCommits
      summary: List commits as git log does.
      x-scope: read
      parameters:
        - $ref: "#/components/parameters/rev"
        - {name: not, in: query, description: Leave out what these revisions reach., schema: {type: array, maxItems: 15, items: {type: string}}}
        - $ref: "#/components/parameters/path"
        - {name: first_parent, in: query, description: "Follow only the first parent of each merge.", schema: {type: boolean}}
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/limit"
      responses:
        "200": {description: A page., content: {application/json: {schema: {$ref: "#/components/schemas/CommitPage"}}}}
        "304": {$ref: "#/components/responses/Unchanged"}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: createCommit
      summary: Commit a list of changes to a branch, as a push would.
      x-scope: write
      parameters:
        - $ref: "#/components/parameters/ifMatch"
        - $ref: "#/components/parameters/onBehalfOf"
        - $ref: "#/components/parameters/idempotencyKey"
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/CommitRequest"}}}}
      responses:
        "200": {description: Durable on a majority., content: {application/json: {schema: {$ref: "#/components/schemas/Committed"}}}}
        default: {$ref: "#/components/responses/Error"}
  /repos/{name}/-/compare:
    parameters: [{$ref: "#/components/parameters/name"}]
    get:
      operationId: compareCommits
      summary: Compare two commits as git diff BASE...HEAD does.
      x-scope: read
      parameters:
        - {name: base, in: query, description: "A revision. The default is the first parent of head.", schema: {type: string}}
        - {name: head, in: query, description: "A revision. The default is HEAD.", schema: {type: string}}
        - {name: patches, in: query, description: "Add each file's patch and counts of lines.", schema: {type: boolean}}
        - {name: direct, in: query, description: "Compare the files with base itself, and not with the merge base.", schema: {type: boolean}}
        - {name: no_files, in: query, description: "Give only the merge base and the counts.", schema: {type: boolean}}
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/limit"
      responses:
        "200": {description: The comparison with a page of its files., content: {application/json: {schema: {$ref: "#/components/schemas/Comparison"}}}}
        "304": {$ref: "#/components/responses/Unchanged"}
        default: {$ref: "#/components/responses/Error"}
  /repos/{name}/-/blame:
    parameters: [{$ref: "#/components/parameters/name"}]
    get:
      operationId: blame
      summary: Say which commit wrote each line of a file.
      x-scope: read
      parameters:
        - $ref: "#/components/parameters/rev"
        - $ref: "#/components/parameters/path"
        - {name: after, in: query, description: "The next of the page before, or a number of lines to leave out.", schema: {type: string}}
        - {name: limit, in: query, description: Lines., schema: {type: integer, minimum: 1, maximum: 100000, default: 100000}}
      responses:
        "200": {description: A page., content: {application/json: {schema: {$ref: "#/components/schemas/BlamePage"}}}}
        "304": {$ref: "#/components/responses/Unchanged"}
        default: {$ref: "#/components/responses/Error"}
  /repos/{name}/-/archive:
    parameters: [{$ref: "#/components/parameters/name"}]
    get:
      operationId: getArchive
      summary: Read what git archive makes.
      x-scope: read
      parameters:
        - $ref: "#/components/parameters/rev"
        - $ref: "#/components/parameters/path"
        - {name: format, in: query, schema: {type: string, enum: [tar.gz, tar, zip], default: tar.gz, x-go-type: string}}
        - {name: prefix, in: query, description: "A folder to put everything in.", schema: {type: string}}
      responses:
        "200": {description: The archive., content: {application/gzip: {schema: {type: string, format: binary}}, application/x-tar: {schema: {type: string, format: binary}}, application/zip: {schema: {type: string, format: binary}}}}
        "304": {$ref: "#/components/responses/Unchanged"}
        default: {$ref: "#/components/responses/Error"}
  /repos/{name}/-/objects:
    parameters: [{$ref: "#/components/parameters/name"}]
    post:
      operationId: readObjects
      summary: Read many objects from one state.
      x-scope: read
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/ObjectsRequest"}}}}
      responses:
        "200": {description: One item for each that was asked for., content: {application/json: {schema: {$ref: "#/components/schemas/Objects"}}}}
        default: {$ref: "#/components/responses/Error"}
  /repos/{name}/-/push/objects:
    parameters: [{$ref: "#/components/parameters/name"}]
    get:
      operationId: listPushedObjects
      summary: With a pre-receive webhook's token, list the commits, tags and blobs that its push adds.
      x-scope: read
      parameters:
        - {name: after, in: query, description: The next of the page before., schema: {type: string}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 100000, default: 1000}}
      responses:
        "200": {description: A page., content: {application/json: {schema: {$ref: "#/components/schemas/PushedObjectPage"}}}}
        default: {$ref: "#/components/responses/Error"}
  /repos/{name}/-/excerpt:
    parameters: [{$ref: "#/components/parameters/name"}]
    get:
      operationId: showExcerptSource
      summary: Describe the repository to a hook server, which must find its scripts and know whether a mirror of it may still be kept.
      x-scope: read
      parameters:
        - {name: token, in: query, schema: {type: boolean}, description: "Add a token for the scripts, if the caller's is one of the cluster's and may write."}
      responses:
        "200": {description: The repository. One that is deleted is shown to those who may write it., content: {application/json: {schema: {$ref: "#/components/schemas/ExcerptSource"}}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: readExcerpt
      summary: Read what a hook script needs, for the push of a pre-receive webhook's token or for some updates that have applied.
      x-scope: read
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/ExcerptRequest"}}}}
      responses:
        "200": {description: "The lines 'repository NAME', 'format HASH', 'head REF', 'ref ID REF', 'omitted references', 'shallow ID' and 'needs ID', then an empty line, and then a pack.", content: {application/octet-stream: {schema: {type: string, format: binary}}}}
        default: {$ref: "#/components/responses/Error"}
  /repos/{name}/-/merge:
    parameters: [{$ref: "#/components/parameters/name"}]
    post:
      operationId: merge
      summary: Merge, squash or rebase a revision into a branch, as a push would. Needs write scope unless it is a dry run.
      x-scope: read
      parameters:
        - $ref: "#/components/parameters/ifMatch"
        - $ref: "#/components/parameters/onBehalfOf"
        - $ref: "#/components/parameters/idempotencyKey"
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/MergeRequest"}}}}
      responses:
        "200": {description: "Durable on a majority, or what a dry run found.", content: {application/json: {schema: {$ref: "#/components/schemas/Merged"}}}}
        default: {$ref: "#/components/responses/Error"}
  /repos/{name}/-/events:
    parameters: [{$ref: "#/components/parameters/name"}]
    get:
      operationId: listEvents
      summary: Read the feed in order. A page never splits a position, so it may pass the limit.
      x-scope: read
      parameters:
        - {name: cursor, in: query, description: "The id of an event, or the cursor of a page of events or of references. The page goes on from that very state, or the answer is 410.", schema: {type: string}}
        - {name: after, in: query, description: "A position, in place of cursor. 0 is the creation of the repository. A position that was used twice goes unnoticed.", schema: {$ref: "#/components/schemas/Count"}}
        - {name: generation, in: query, description: The generation that the cursor belongs to., schema: {$ref: "#/components/schemas/Count"}}
        - {name: all, in: query, description: Include writes that change no reference., schema: {type: boolean}}
        - $ref: "#/components/parameters/limit"
      responses:
        "200": {description: A page. It is the last for now if next equals position., content: {application/json: {schema: {$ref: "#/components/schemas/EventPage"}}}}
        default: {$ref: "#/components/responses/Error"}
  /repos/{name}/-/verify:
    parameters: [{$ref: "#/components/parameters/name"}]
    post:
      operationId: verifyRepo
      x-go-name: Verify
      summary: Have every replica recompute its digest and check its objects, and compare them.
      x-scope: admin
      responses:
        "200": {description: What was found., content: {application/json: {schema: {$ref: "#/components/schemas/Verification"}}}}
        default: {$ref: "#/components/responses/Error"}
  /events:
    parameters:
      - {name: wait, in: query, description: "How long to wait if there is no event: seconds, or a duration such as 30s. Over 60 s counts as 60 s.", schema: {type: string}}
      - {name: limit, in: query, description: "A page never splits a position, so it may pass the limit.", schema: {type: integer, minimum: 1, maximum: 10000, default: 10000}}
      - {name: shard, in: query, description: "Read only one part of the repositories, from 0/N to N-1/N. N is at most 64.", schema: {type: string}}
    get:
      operationId: readFeed
      summary: Read the events of every repository, at least once and in order for each.
      x-scope: admin
      parameters:
        - {name: cursor, in: query, description: "The cursor of the page before. Nothing is the start of what is kept, and now is the present.", schema: {type: string}}
      responses: &feed
        "200": {description: A page., content: {application/json: {schema: {$ref: "#/components/schemas/FeedPage"}}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: readFeedByPost
      summary: The same, for a cursor of an earlier version, which may be too long for a proxy's URLs.
      x-scope: admin
      requestBody: {content: {application/json: {schema: {$ref: "#/components/schemas/FeedRequest"}}}}
      responses: *feed
  /webhooks:
    get:
      operationId: getWebhooks
      summary: Show the webhooks that apply to every repository, without their secrets.
      x-scope: admin
      responses: &webhooks
        "200": {description: Both webhooks., content: {application/json: {schema: {$ref: "#/components/schemas/Webhooks"}}}}
        default: {$ref: "#/components/responses/Error"}
    patch:
      operationId: changeWebhooks
      summary: Change those of the cluster's webhooks that the body has.
      x-scope: admin
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Webhooks"}}}}
      responses: *webhooks
  /verify:
    post:
      operationId: verifyRepos
      summary: Verify several repositories at once. Needs admin scope over each.
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/VerifyRequest"}}}}
      responses:
        "200": {description: Those that are not known to be sound., content: {application/json: {schema: {$ref: "#/components/schemas/Failures"}}}}
        default: {$ref: "#/components/responses/Error"}
  /tokens:
    post:
      operationId: createToken
      summary: Make a token. Needs create or admin scope over all that its glob matches, for all of its life.
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/TokenRequest"}}}}
      responses: &issued
        "201": {description: The new token., content: {application/json: {schema: {$ref: "#/components/schemas/IssuedToken"}}}}
        default: {$ref: "#/components/responses/Error"}
  /tokens/self:
    get:
      operationId: showToken
      x-go-name: OwnToken
      summary: Describe the caller's token.
      responses:
        "200": {description: The token., content: {application/json: {schema: {$ref: "#/components/schemas/Token"}}}}
        default: {$ref: "#/components/responses/Error"}
  /tokens/revoke:
    post:
      operationId: revokeToken
      summary: End a token, and all that descend from it. Needs admin scope over all repositories, or else create scope and that the caller's token made it.
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/RevokeRequest"}}}}
      responses: *done
  /tenants:
    get:
      operationId: listTenants
      summary: List the tenants in order of prefix, with what they use in this region. Needs status scope, or else shows only those over which the caller has create scope.
      parameters: [{name: prefix, in: query, description: List only the tenants whose prefixes start with this., schema: {type: string}}]
      responses:
        "200": {description: The tenants., content: {application/json: {schema: {$ref: "#/components/schemas/TenantList"}}}}
        default: {$ref: "#/components/responses/Error"}
    patch:
      operationId: setTenant
      summary: Make a prefix of names a tenant, or change the limits that the body has.
      x-scope: admin
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/TenantRequest"}}}}
      responses:
        "200": {description: All its limits. Every gateway has them., content: {application/json: {schema: {$ref: "#/components/schemas/TenantLimits"}}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: removeTenant
      summary: End a tenant's limits, and forget what it has used. Its repositories stay.
      x-scope: admin
      parameters: [{name: prefix, in: query, required: true, schema: {type: string}}]
      responses: *done
  /signing-keys:
    get:
      operationId: listSigningKeys
      summary: List the keys whose tokens are accepted, oldest first.
      x-scope: admin
      responses:
        "200": {description: The keys., content: {application/json: {schema: {$ref: "#/components/schemas/KeyList"}}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: rotateSigningKey
      summary: Add a signing key, and get the like of the caller's token, signed with it.
      x-scope: admin
      parameters:
        - {name: leak, in: query, description: "Has no effect: every rotation answers a leak.", schema: {type: boolean}}
      responses: *issued
    delete:
      operationId: retireSigningKey
      summary: End a signing key, and all the tokens that it signed.
      x-scope: admin
      parameters: [{name: id, in: query, required: true, schema: {type: string}}]
      responses: *done
  /commit-keys:
    get:
      operationId: listCommitKeys
      summary: List the public keys that sign the server's commits, the present one first. It makes the first if there is none.
      responses:
        "200": {description: The keys., content: {application/json: {schema: {$ref: "#/components/schemas/CommitKeyList"}}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: rotateCommitKey
      summary: Have a new key sign the server's commits from now on.
      x-scope: admin
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/CommitKeyRequest"}}}}
      responses:
        "201": {description: "The keys, the new one first.", content: {application/json: {schema: {$ref: "#/components/schemas/CommitKeyList"}}}}
        default: {$ref: "#/components/responses/Error"}
  /ssh-keys:
    get:
      operationId: listSSHKeys
      summary: List SSH keys in order of fingerprint.
      x-scope: admin
      parameters: [{$ref: "#/components/parameters/after"}, {$ref: "#/components/parameters/limit"}]
      responses:
        "200": {description: A page., content: {application/json: {schema: {$ref: "#/components/schemas/SSHKeyPage"}}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: addSSHKey
      summary: Register a key or a certificate authority. It keeps what it was allowed over other globs. 409 if it has another subject.
      x-scope: admin
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/SSHKey"}}}}
      responses:
        "201": {description: The key., content: {application/json: {schema: {$ref: "#/components/schemas/SSHKey"}}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: removeSSHKey
      summary: End a key's access.
      x-scope: admin
      parameters: [{name: fingerprint, in: query, required: true, schema: {type: string}}]
      responses: *done
  /ssh-keys/revoke:
    post:
      operationId: revokeCertificates
      summary: End SSH certificates, named by their key alone, or by their authority and either a serial number or a key id.
      x-scope: admin
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Certificates"}}}}
      responses: *done
  /access:
    get:
      operationId: showAccess
      summary: Get what a backup keeps of the cluster itself, with the webhooks' secrets.
      x-scope: admin
      responses:
        "200": {description: The rights and webhooks., content: {application/json: {schema: {$ref: "#/components/schemas/Access"}}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: restoreRights
      summary: Add those of a backup's revocations, retirements and changes of SSH keys that the cluster lacks.
      x-scope: admin
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Rights"}}}}
      responses: *done
  /status:
    get:
      operationId: getStatus
      summary: Say how the cluster is now.
      x-scope: status
      responses:
        "200": {description: Whether or not it is healthy., content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}}
        default: {$ref: "#/components/responses/Error"}
  /ok-to-stop:
    get:
      operationId: checkStop
      summary: Say whether some machines, zones or processes can be stopped now, and the cluster go on serving. 409 for an unknown name.
      x-scope: status
      parameters: [{name: name, in: query, required: true, schema: {type: array, items: {type: string}}}]
      responses:
        "200": {description: Whether or not they can., content: {application/json: {schema: {$ref: "#/components/schemas/StopCheck"}}}}
        default: {$ref: "#/components/responses/Error"}
  /nodes/drain:
    get:
      operationId: listDrains
      summary: Show the progress of each draining node.
      x-scope: status
      responses:
        "200": {description: The drains., content: {application/json: {schema: {$ref: "#/components/schemas/DrainList"}}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: drainNodes
      summary: Start to move every group off nodes. 409 if there is nowhere for them to go.
      x-scope: admin
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/NodesRequest"}}}}
      responses: *done
  /nodes/undrain:
    post:
      operationId: undrainNodes
      summary: Let nodes that were drained or removed take groups again.
      x-scope: admin
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/NodesRequest"}}}}
      responses: *done
  /nodes/trust:
    post:
      operationId: trustNodes
      summary: Vouch that restarted nodes' disks have lost nothing, so that they stop waiting for peers that are away. 409 unless the loss is accepted.
      x-scope: admin
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/TrustRequest"}}}}
      responses: *done
  /nodes/remove:
    post:
      operationId: removeNodes
      summary: Take out nodes that are empty or down. 409 if that is not safe.
      x-scope: admin
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/RemoveRequest"}}}}
      responses: *done
  /nodes/pin:
    post:
      operationId: pinRepo
      summary: Keep a repository's group on these machines. With none, lift the pin.
      x-scope: admin
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/PinRequest"}}}}
      responses: *done
  /control/settings:
    patch:
      operationId: configureControl
      summary: Change those settings of placement that are not zero.
      x-scope: admin
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/ControlSettings"}}}}
      responses:
        "200": {description: All the settings., content: {application/json: {schema: {$ref: "#/components/schemas/ControlSettings"}}}}
        default: {$ref: "#/components/responses/Error"}
  /control/finalize:
    post:
      operationId: finalizeUpgrade
      summary: Turn on the formats and rules of the release that the cluster runs. 409 until every process has it.
      x-scope: admin
      responses:
        "200": {description: The cluster's level., content: {application/json: {schema: {$ref: "#/components/schemas/Finalized"}}}}
        default: {$ref: "#/components/responses/Error"}
  /control/reopen:
    post:
      operationId: reopenGroups
      summary: Reopen the groups that have no majority without the lost nodes. Nothing changes without accept_loss.
      x-scope: admin
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/ReopenRequest"}}}}
      responses:
        "200": {description: What may be lost., content: {application/json: {schema: {$ref: "#/components/schemas/Reopening"}}}}
        default: {$ref: "#/components/responses/Error"}
  /control/snapshot:
    get:
      operationId: snapshotControl
      summary: Get all that control holds.
      x-scope: admin
      responses:
        "200": {description: The snapshot., content: {application/json: {schema: {$ref: "#/components/schemas/Snapshot"}}}}
        default: {$ref: "#/components/responses/Error"}
  /control/processes:
    delete:
      operationId: forgetProcess
      summary: Stop expecting a gateway that is retired.
      x-scope: admin
      parameters: [{name: name, in: query, required: true, schema: {type: string}}]
      responses: *done
  /regions/followers:
    post:
      operationId: enrolFollower
      summary: Add a follower, as --follow does. It needs the cluster's key, and not only a token.
      x-scope: admin
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/EnrolRequest"}}}}
      responses:
        "201": {description: What the follower's gateways need., content: {application/json: {schema: {$ref: "#/components/schemas/Enrolment"}}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: removeRegion
      summary: End a follower's access for good.
      x-scope: admin
      parameters: [{name: name, in: query, required: true, schema: {type: string}}]
      responses: *done
  /regions/address:
    post:
      operationId: readdressRegion
      summary: Change where the other regions reach one. It needs the primary's key, and not only a token.
      x-scope: admin
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Member"}}}}
      responses: *done
  /regions/promote:
    post:
      operationId: promoteRegion
      summary: Make this follower the primary.
      x-scope: admin
      requestBody: {content: {application/json: {schema: {$ref: "#/components/schemas/PromoteRequest"}}}}
      responses:
        "200": {description: It is the primary., content: {application/json: {schema: {$ref: "#/components/schemas/Promotion"}}}}
        default: {$ref: "#/components/responses/Error"}
  /regions/unsent:
    get:
      operationId: listUnsent
      summary: List the pushes that this cluster took as the primary, and that never reached its successor.
      x-scope: admin
      responses:
        "200": {description: The forks that keep them., content: {application/json: {schema: {$ref: "#/components/schemas/UnsentList"}}}}
        default: {$ref: "#/components/responses/Error"}
  /openapi.yaml:
    get:
      operationId: getSpecification
      summary: This file.
      responses:
        "200": {description: The specification., content: {application/yaml: {}}}
        default: {$ref: "#/components/responses/Error"}
components:
  securitySchemes:
    bearer: {type: http, scheme: bearer}
    basic: {type: http, scheme: basic}
  parameters:
    name: {name: name, in: path, required: true, description: "The repository. Its slashes may be escaped or not.", schema: {type: string, maxLength: 200}}
    namePrefix: {name: prefix, in: query, description: List only names that start with this., schema: {type: string}}
    after: {name: after, in: query, description: The next of the page before., schema: {type: string}}
    limit: {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 100}}
    ifMatch: {name: If-Match, in: header, description: The generation that the write is meant for., schema: {type: string}}
    writeVersion: {name: Quorate-Version, in: header, description: "With the value ask, nothing is done, and the answer is 428 with a version in this header. With that version, the answer is 412 if a later write has overtaken this one. The writes to nodes/*, control/reopen, control/settings, ssh-keys, tenants and webhooks take it too.", schema: {type: string}}
    onBehalfOf: {name: Quorate-On-Behalf-Of, in: header, description: "The user for whom an admin writes. It is recorded, and changes no rights.", schema: {type: string, maxLength: 200}}
    idempotencyKey: {name: Idempotency-Key, in: header, description: "For 24 hours, a request by the same subject with this key gets the first answer.", schema: {type: string, maxLength: 255}}
    rev: {name: rev, in: query, description: "A reference, a short branch or tag name, or a full object id. The default is HEAD.", schema: {type: string}}
    path: {name: path, in: query, description: A path from the root. It is never a pattern., schema: {type: string}}
  responses:
    Unchanged: {description: The answer that If-None-Match names still holds.}
    Error:
      x-go-name: ErrorResponse
      description: >
        400 malformed. 401 no valid token. 403 the token, a setting, a rule or the
        pre-receive webhook forbids it. 404 not found. 409 lost a race. 410 the
        cursor is no longer valid. 412 another generation. 413 too large. 422 the
        repository lacks an object, or the work is over a limit. 503 refused: a write to a repository did not
        apply, and never will. 504 unknown: it applies whole or not at all.
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
  schemas:
    Count: {type: integer, format: int64, minimum: 0, x-go-type: uint64}
    Time: {type: string, format: date-time, x-omitzero: true, x-omitempty: false}
    ID: {type: string, pattern: "^([0-9a-fA-F]{40}|[0-9a-fA-F]{64})?$", description: "An object's id. All zeros, or nothing, is no value."}
    Format: {type: string, enum: [sha1, sha256], x-go-type: string}
    Scope: {type: string, enum: [read, write, create, admin, status], x-go-type: auth.Scope}
    Issuers:
      type: array
      description: The subjects by whose tokens a token or key was made, from the first admin's down. Set by the server.
      items: {type: string}
    Error:
      x-go-name: ErrorBody
      type: object
      additionalProperties: false
      required: [error]
      properties:
        error: {type: string, x-go-name: Message}
        refs: {type: array, description: "With 409, the present values of those that differed.", items: {$ref: "#/components/schemas/Ref"}}
        conflicts: {type: array, description: "With 409 from a merge, the paths that conflict.", items: {type: string}}
        resume: {type: integer, format: int64, x-go-type: uint64, x-go-type-skip-optional-pointer: false, description: "With 410, the earliest cursor that still works."}
        cursor: {type: string, description: "With 410 from the cluster's feed after a reopening, the cursor to go on from."}
        undone: {type: boolean, description: "With 410 from a repository's feed: its history does not include the state that the cursor names. Without it, the cluster may only have forgotten."}
        kept_since: {allOf: [{$ref: "#/components/schemas/Time"}], x-go-type: time.Time, x-omitzero: true, x-omitempty: false, description: "With 410 for a cursor that is too old, the time since which the nodes' history keeps every event."}
    CreateRequest:
      type: object
      description: It may give any of the Settings.
      additionalProperties: false
      properties:
        default_branch: {type: string, default: main}
        object_format: {$ref: "#/components/schemas/Format"}
        landing: {type: boolean}
        blocked: {type: boolean}
        stale_reads: {type: boolean}
        landing_strict: {type: boolean}
        landing_merge_commits: {type: boolean}
        sign_commits: {type: boolean}
        read_only: {type: boolean}
        expire_after: {type: string, description: "The default is its tenant's, and never its parent's.", x-go-type-skip-optional-pointer: false}
        hidden: {type: array, items: {type: string}}
        hidden_from_fetch: {type: array, items: {type: string}}
        quota_bytes: {type: integer, format: uint64, minimum: 0, description: "A fork that the create scope makes has its parent's, or less.", x-go-type-skip-optional-pointer: false}
        protections: {type: array, items: {$ref: "#/components/schemas/Protection"}}
        lfs_url: {type: string, description: "A fork's default is its parent's.", x-go-type-skip-optional-pointer: false}
        pre_receive: {allOf: [{$ref: "#/components/schemas/Webhook"}], x-go-type: Webhook, x-go-type-skip-optional-pointer: false}
        post_receive: {allOf: [{$ref: "#/components/schemas/Webhook"}], x-go-type: Webhook, x-go-type-skip-optional-pointer: false}
        fork_of: {type: string, description: "Makes a fork of this repository, which the caller must be able to read. The fork may have any name. The default branch and the object format are the parent's."}
        fork_refs: {type: string, enum: [all, default, none], x-go-type: string, description: "What a fork starts with: all the parent's branches and tags that are not hidden (the default), its default branch alone, or nothing."}
    StageRequest:
      type: object
      additionalProperties: false
      required: [source]
      properties:
        object_format: {$ref: "#/components/schemas/Format"}
        source: {type: string, description: Stands for what it will be filled from. A stage of another source is destroyed.}
        fork_of: {type: string, description: "A relative whose objects a new stage shares. It needs admin scope over *, and the repository must be a fork or become one."}
        updates: {type: array, items: {$ref: "#/components/schemas/Update"}, description: "With fork_of, the references that a new stage starts with, as far as one push can hold them. The relative must have their objects."}
    Relatives:
      type: object
      required: [stored_name, names]
      properties:
        stored_name: {type: string, description: The repository's own.}
        names: {type: array, items: {type: string}, description: Those of which the caller is an admin.}
        staged: {type: array, items: {type: string}, description: "The names in the family that no repository has, but a stage, as after a first import that failed. Only those of which the caller is an admin."}
        others: {type: boolean, description: "There are more, or a stage that the caller cannot read."}
    RenameRequest:
      type: object
      additionalProperties: false
      required: [name]
      properties:
        name: {type: string, description: The new name.}
        same_owner: {type: boolean, description: "Keeps the webhooks and lfs_url, which a rename into another folder or tenant removes. It needs one grant that covers both names."}
    ReplaceRequest:
      type: object
      additionalProperties: false
      required: [digest, settings]
      properties:
        digest: {type: string, description: "That of the references which the repository is to have. Unless the stage has those, the answer is 412."}
        stage: {type: integer, format: int64, minimum: 0, x-go-type: uint64, description: "The stage's generation. Without it, the repository must have the references already."}
        version: {type: string, description: "Unless the repository's is this, the answer is 412. That of a name never used is empty."}
        force: {type: boolean, description: Takes the place of version for a repository that exists.}
        keeps_tables: {type: boolean, description: "The repository keeps its tables with or without it. A gateway of 0.8.0, which would overwrite them, refuses this field."}
        settings: {$ref: "#/components/schemas/Settings"}
        object_format: {$ref: "#/components/schemas/Format"}
        fork_of: {type: string, description: The parent of a fork that this creates. It need not exist.}
        names: {type: array, items: {type: string}, description: "Only with Quorate-Stored-Names. The names, as in a Summary, of a repository that this creates."}
        after_position: {type: integer, format: int64, minimum: 0, x-go-type: uint64, description: "Makes the write a reset, after which every position is greater than this."}
    Replaced:
      type: object
      required: [generation, finished]
      properties:
        generation: {$ref: "#/components/schemas/Count"}
        finished: {type: boolean, description: "If false, one write could not hold it all, and the repository is blocked. Send the request again with force."}
    Summary:
      type: object
      required: [name, generation, head, position, object_format]
      properties:
        name: {type: string}
        generation: {$ref: "#/components/schemas/Count"}
        head: {type: string, description: "The full name of the branch that HEAD points to: the default branch or, until that exists, another. It is empty if that is hidden from the caller."}
        position: {$ref: "#/components/schemas/Count"}
        object_format: {$ref: "#/components/schemas/Format"}
        fork_of: {type: string, description: "The repository that this one was forked from, which may no longer exist. If that has been renamed, only those who may read it are told."}
        stored_name: {type: string, description: "The name under which nodes and backups keep it, if that is another. Only its admins are told."}
        names: {type: array, items: {type: string}, description: "Only with Quorate-Stored-Names, if it was ever renamed. Its former names, oldest first, and then its present one."}
        removed_settings: {type: array, items: {type: string}, description: "Only in the answer to a transfer. The settings that it removed, as they led to the old owner's servers."}
        deleted: {$ref: "#/components/schemas/Time"}
        purged: {type: boolean, description: "It is deleted, its contents are destroyed, and its name is free."}
    LandingsPage:
      type: object
      required: [rows, count, digest]
      properties:
        rows: {type: array, description: "In a form that only Quorate reads.", items: {type: string, format: byte}}
        count: {type: integer, format: uint64, minimum: 0, description: How many rows the repository has.}
        digest: {type: string, format: byte, description: It is equal for equal sets of rows.}
    AddLandingsRequest:
      type: object
      additionalProperties: false
      required: [rows]
      properties:
        rows: {type: array, description: Those of one page that was listed., items: {type: string, format: byte}}
        dry_run: {type: boolean}
    AddedLandings:
      type: object
      required: [added]
      properties:
        added: {type: integer, description: How many of the rows the repository lacked.}
    RewindsPage:
      type: object
      additionalProperties: false
      required: [rewinds]
      properties:
        rewinds: {type: array, description: "One for each branch, in a form that only Quorate reads.", items: {type: string, format: byte}}
        next: {type: string, description: "If there may be more, the next page's after."}
    Timeline:
      type: object
      additionalProperties: false
      required: [id, through]
      properties:
        id: {type: string}
        through: {type: integer, format: int64, minimum: 0, x-go-type: uint64, description: The last of its positions that the history includes.}
    Description:
      allOf:
        - $ref: "#/components/schemas/Summary"
        - type: object
          required: [version, settings]
          properties:
            version: {type: string, description: Changes with every write.}
            pruned: {$ref: "#/components/schemas/Time"}
            promoted: {$ref: "#/components/schemas/Time"}
            inherited_through: {type: integer, format: int64, minimum: 0, x-go-type: uint64, description: "After a switch of regions, the last position that this primary took over. It lacks any later one that another showed before."}
            timelines: {type: array, items: {$ref: "#/components/schemas/Timeline"}, description: "The last 16 runs of positions that its history includes, in whichever region, oldest first. Each reset begins one."}
            uncrossed: {type: boolean, description: "Nobody deleted it. This region dropped it after a forced switch, as the new primary had never had it."}
            position_offset: {type: integer, format: int64, minimum: 0, x-go-type: uint64, description: "What restores have added to its position, and reopenings beyond 2⁴⁰ each."}
            raised_after: {type: array, items: {type: integer, format: int64, minimum: 0, x-go-type: uint64}, description: "The positions after which a restore made them jump, oldest first. The last 32 are kept."}
            reopened: {type: array, items: {$ref: "#/components/schemas/Time"}, description: "When its group was reopened or handed over, oldest first. Earlier releases recorded no time."}
            handovers: {type: integer, format: int64, minimum: 0, x-go-type: uint64, description: "How many of those times are handovers, by `nodes trust --accept-loss`."}
            settings: {$ref: "#/components/schemas/Settings"}
    Repo:
      allOf:
        - $ref: "#/components/schemas/Summary"
        - type: object
          required: [quorum, coordinator, replicas]
          properties:
            quorum: {type: boolean, description: "If false, the rest may be out of date."}
            coordinator: {type: string}
            size_bytes: {type: integer, format: uint64, minimum: 0, description: "What the objects take on one replica. Absent without a quorum. That of a fork, or with hidden_from_fetch, needs admin scope.", x-go-type-skip-optional-pointer: false}
            replicas: {type: array, items: {$ref: "#/components/schemas/Replica"}}
    Replica:
      type: object
      required: [node, state, position, digest]
      properties:
        node: {type: string}
        state: {type: string, enum: [current, stale, down, damaged, incomplete, unchecked], x-go-type: string, description: Only verify gives the last three. An incomplete replica is sound but has a gap in its history.}
        position: {$ref: "#/components/schemas/Count"}
        digest: {type: string, description: "Empty without admin scope, if the repository is blocked or has hidden_from_fetch."}
    Finding:
      allOf:
        - $ref: "#/components/schemas/Replica"
        - type: object
          properties:
            fault: {type: string, description: What verify found wrong.}
    Verification:
      type: object
      required: [name, ok, replicas]
      properties:
        name: {type: string}
        ok: {type: boolean, x-go-name: OK, description: "Every replica is sound, and holds what the others held at its position."}
        replicas: {type: array, items: {$ref: "#/components/schemas/Finding"}}
    VerifyRequest:
      type: object
      additionalProperties: false
      required: [names]
      properties:
        names: {type: array, minItems: 1, maxItems: 256, items: {type: string}}
    Failures:
      type: object
      additionalProperties: false
      required: [failed]
      properties:
        failed: {type: array, items: {$ref: "#/components/schemas/Failure"}}
    Failure:
      allOf:
        - $ref: "#/components/schemas/Verification"
        - type: object
          properties:
            error: {type: string, description: Set if it could not be checked.}
    Remains:
      type: object
      additionalProperties: false
      required: [nodes]
      properties:
        nodes: {type: array, items: {$ref: "#/components/schemas/NodeRemains"}}
    NodeRemains:
      type: object
      additionalProperties: false
      required: [node, replica, state]
      properties:
        node: {type: string}
        replica: {type: boolean}
        removed: {type: boolean, description: "It has been removed from the cluster, and nobody has said that its disk was wiped. It counts as down."}
        state: {type: string, enum: [erased, erasing, stale, down], x-go-type: string}
        objects: {type: array, description: Those asked about that it holds., items: {$ref: "#/components/schemas/ID"}}
        quarantined: {type: array, description: Folders within its data folder that have a copy which was set aside., items: {type: string}}
    TenantRequest:
      type: object
      description: What it leaves out stays as it is. A limit of 0 is none.
      additionalProperties: false
      required: [prefix]
      properties:
        prefix: {type: string, description: "What the names of its repositories start with, such as acme/."}
        max_repos: {type: integer, format: uint64, minimum: 0, description: Forks count., x-go-type-skip-optional-pointer: false}
        max_bytes: {type: integer, format: uint64, minimum: 0, x-go-type-skip-optional-pointer: false}
        max_rate: {type: number, format: double, minimum: 0, description: "Git commands and API calls a second, over all gateways of a region.", x-go-type-skip-optional-pointer: false}
        weight: {type: number, format: double, minimum: 0.01, maximum: 1000, description: Its share of a busy machine. The default is 1., x-go-type-skip-optional-pointer: false}
        expire_after: {type: string, description: "What repositories that are created from now on get as their setting, such as 2h.", x-go-type-skip-optional-pointer: false}
    TenantLimits:
      type: object
      description: A limit of 0 is none.
      required: [prefix, max_repos, max_bytes, max_rate, weight]
      properties:
        prefix: {type: string}
        max_repos: {type: integer, format: uint64, minimum: 0}
        max_bytes: {type: integer, format: uint64, minimum: 0}
        max_rate: {type: number, format: double}
        weight: {type: number, format: double}
        expire_after: {type: string}
    Tenant:
      allOf:
        - $ref: "#/components/schemas/TenantLimits"
        - type: object
          required: [repos, bytes, deleted_bytes, pushes, bytes_in, bytes_out, cpu_seconds]
          properties:
            repos: {type: integer, format: uint64, minimum: 0, description: "Its repositories and forks, without the deleted ones."}
            bytes: {type: integer, format: uint64, minimum: 0, description: "What their Git objects take on one replica, and their files of Git LFS."}
            deleted_bytes: {type: integer, format: uint64, minimum: 0, description: The same for its deleted repositories that can still be brought back. No limit counts these.}
            pushes: {type: integer, format: uint64, minimum: 0, description: "Accepted changes of references, by Git or the API. This and the next three count from when the tenant was first set."}
            bytes_in: {type: integer, format: uint64, minimum: 0}
            bytes_out: {type: integer, format: uint64, minimum: 0}
            cpu_seconds: {type: number, format: double, x-go-name: CPUSeconds}
    TenantList:
      type: object
      additionalProperties: false
      required: [tenants]
      properties:
        tenants: {type: array, items: {$ref: "#/components/schemas/Tenant"}}
        incomplete: {type: boolean, description: "Some group had no majority that answered, so repositories and bytes may be missing."}
    SavedTenant:
      allOf:
        - $ref: "#/components/schemas/TenantLimits"
        - type: object
          properties:
            removed: {type: boolean}
    ListedRepo:
      allOf:
        - $ref: "#/components/schemas/Summary"
        - type: object
          properties:
            size_bytes: {type: integer, format: uint64, minimum: 0, description: "What the objects take on one replica. That of a fork, or with hidden_from_fetch, needs admin scope.", x-go-type-skip-optional-pointer: false}
    RepoPage:
      type: object
      additionalProperties: false
      required: [repos]
      properties:
        repos: {type: array, items: {$ref: "#/components/schemas/ListedRepo"}}
        next: {type: string}
        incomplete: {type: boolean, description: "With partial=true, the page may lack repositories that have no quorum."}
    Settings:
      type: object
      description: An answer has every setting, and a request has those to change.
      additionalProperties: false
      properties:
        default_branch: {type: string, x-go-type-skip-optional-pointer: false}
        landing: {type: boolean, x-go-type-skip-optional-pointer: false}
        stale_reads: {type: boolean, description: "Without a quorum, a Git reader who asks for it is served from one replica.", x-go-type-skip-optional-pointer: false}
        landing_strict: {type: boolean, description: A landing merges no lines., x-go-type-skip-optional-pointer: false}
        landing_merge_commits: {type: boolean, description: Signed commits and merges land under a merge commit., x-go-type-skip-optional-pointer: false}
        sign_commits: {type: boolean, description: "The server signs every commit that it makes, and is its committer.", x-go-type-skip-optional-pointer: false}
        read_only: {type: boolean, x-go-type-skip-optional-pointer: false}
        blocked: {type: boolean, x-go-type-skip-optional-pointer: false}
        hidden: {type: array, description: Prefixes that Git pushers neither see nor write., items: {type: string}, x-go-type-skip-optional-pointer: false}
        hidden_from_fetch: {type: array, description: Prefixes that only an admin sees or writes through the API., items: {type: string}, x-go-type-skip-optional-pointer: false}
        quota_bytes: {type: integer, format: uint64, minimum: 0, description: A push that would take size_bytes past this is refused. Zero for no quota., x-go-type-skip-optional-pointer: false}
        expire_after: {type: string, description: "It is deleted after this long without a write, such as 2h or 30d. 0 for never. An answer then leaves it out.", x-go-type-skip-optional-pointer: false}
        protections: {type: array, items: {$ref: "#/components/schemas/Protection"}, x-go-type-skip-optional-pointer: false}
        lfs_url: {type: string, description: The Git LFS server to which clients are sent. Empty for the cluster's., x-go-type-skip-optional-pointer: false}
        pre_receive: {allOf: [{$ref: "#/components/schemas/Webhook"}], x-go-type: Webhook, x-go-type-skip-optional-pointer: false}
        post_receive: {allOf: [{$ref: "#/components/schemas/Webhook"}], x-go-type: Webhook, x-go-type-skip-optional-pointer: false}
    Protection:
      type: object
      additionalProperties: false
      required: [pattern]
      properties:
        pattern: {type: string, description: "A reference's full name, in which * matches any run of characters."}
        no_force: {type: boolean, x-omitempty: false}
        no_delete: {type: boolean, x-omitempty: false}
        pushers: {type: array, description: The only subjects who may change the references., items: {type: string}}
    Webhook:
      type: object
      additionalProperties: false
      required: [url]
      properties:
        url: {type: string, description: Empty turns it off.}
        secret: {type: string, description: Needed whenever the URL changes. Only a description with secrets=true shows it.}
    Ref:
      type: object
      additionalProperties: false
      required: [ref, id]
      properties:
        ref: {type: string}
        id: {$ref: "#/components/schemas/ID"}
        peeled: {$ref: "#/components/schemas/ID"}
        commit: {allOf: [{$ref: "#/components/schemas/Commit"}], x-go-type: "*Commit"}
    RefPage:
      type: object
      additionalProperties: false
      required: [generation, position, refs]
      properties:
        generation: {$ref: "#/components/schemas/Count"}
        position: {$ref: "#/components/schemas/Count"}
        cursor: {type: string, description: "From it, the repository's feed gives every change since this page's references."}
        refs: {type: array, items: {$ref: "#/components/schemas/Ref"}}
        next: {type: string}
    Update:
      type: object
      additionalProperties: false
      required: [ref, new]
      properties:
        ref: {type: string}
        old: {allOf: [{$ref: "#/components/schemas/ID"}], x-go-type: string, x-omitempty: false}
        new: {allOf: [{$ref: "#/components/schemas/ID"}], x-go-type: "*string", description: "All zeros deletes. To leave it out, or empty, is an error."}
        forced: {type: boolean, x-go-type-skip-optional-pointer: false, description: "In an event, whether the update replaced a value other than by a fast-forward. It is absent if that is not known. A request ignores it."}
    UpdateRequest:
      type: object
      additionalProperties: false
      required: [updates]
      properties:
        updates: {type: array, minItems: 1, items: {$ref: "#/components/schemas/Update"}}
        from: {type: string, description: "Another repository, such as a fork, from which the new values are brought with all that they reach. They must be commits or tags of commits that the caller may read there."}
    Person:
      type: object
      additionalProperties: false
      required: [name, email]
      properties:
        name: {type: string}
        email: {type: string}
        date: {type: string, description: "In RFC 3339, with the person's offset. In a request the default is now."}
    Commit:
      type: object
      additionalProperties: false
      required: [id, tree, parents, author, committer, message]
      properties:
        id: {$ref: "#/components/schemas/ID"}
        tree: {$ref: "#/components/schemas/ID"}
        parents: {type: array, items: {$ref: "#/components/schemas/ID"}}
        author: {$ref: "#/components/schemas/Person"}
        committer: {$ref: "#/components/schemas/Person"}
        message: {type: string}
        truncated: {type: boolean, description: "The commit is longer than a listing shows."}
    CommitPage:
      type: object
      additionalProperties: false
      required: [position, commits]
      properties:
        position: {$ref: "#/components/schemas/Count"}
        commits: {type: array, items: {$ref: "#/components/schemas/Commit"}}
        next: {type: string}
    TreeEntry:
      type: object
      additionalProperties: false
      required: [name, mode, type, id]
      properties:
        name: {type: string}
        mode: {type: string, description: "As git ls-tree shows it."}
        type: {type: string, enum: [blob, tree, commit], x-go-type: string}
        id: {$ref: "#/components/schemas/ID"}
        last_commit: {allOf: [{$ref: "#/components/schemas/Commit"}], x-go-type: "*Commit"}
    TreePage:
      type: object
      additionalProperties: false
      required: [position, rev, id, entries]
      properties:
        position: {$ref: "#/components/schemas/Count"}
        rev: {$ref: "#/components/schemas/Resolved"}
        id: {$ref: "#/components/schemas/ID"}
        entries: {type: array, items: {$ref: "#/components/schemas/TreeEntry"}}
        next: {type: string}
    Resolved: {type: string, description: "The id that a revision came to, past any tags."}
    ChangedFile:
      type: object
      additionalProperties: false
      required: [path, status]
      properties:
        path: {type: string}
        status: {type: string, enum: [added, deleted, modified, renamed, type_changed], x-go-type: string}
        old_path: {type: string, description: "Set if it was renamed."}
        mode: {type: string}
        old_mode: {type: string}
        id: {$ref: "#/components/schemas/ID"}
        old_id: {$ref: "#/components/schemas/ID"}
        patch: {allOf: [{$ref: "#/components/schemas/Patch"}], x-go-type: "*Patch"}
    Patch:
      type: object
      additionalProperties: false
      required: [text, additions, deletions]
      properties:
        text: {type: string, description: "As git diff prints it."}
        additions: {type: integer}
        deletions: {type: integer}
        binary: {type: boolean}
        truncated: {type: boolean, description: "The text is cut short. The counts are whole."}
    Comparison:
      type: object
      additionalProperties: false
      required: [position, head, base, merge_base, ahead, behind, total_files, files]
      properties:
        position: {$ref: "#/components/schemas/Count"}
        head: {$ref: "#/components/schemas/Resolved"}
        base: {$ref: "#/components/schemas/Resolved"}
        merge_base: {allOf: [{$ref: "#/components/schemas/ID"}], x-go-type: string, description: Empty if the two share no history.}
        ahead: {type: integer, description: "The commits that only head reaches."}
        behind: {type: integer, description: "The commits that only base reaches."}
        total_files: {type: integer}
        files: {type: array, items: {$ref: "#/components/schemas/ChangedFile"}}
        next: {type: string}
    BlameRange:
      type: object
      description: Consecutive lines that one commit wrote, counted from 1.
      additionalProperties: false
      required: [line, count, commit, original_path, original_line]
      properties:
        line: {type: integer}
        count: {type: integer}
        commit: {$ref: "#/components/schemas/ID"}
        original_path: {type: string}
        original_line: {type: integer}
    BlamePage:
      type: object
      additionalProperties: false
      required: [position, rev, ranges, commits]
      properties:
        position: {$ref: "#/components/schemas/Count"}
        rev: {$ref: "#/components/schemas/Resolved"}
        ranges: {type: array, items: {$ref: "#/components/schemas/BlameRange"}}
        commits: {type: array, description: Each commit of the ranges once., items: {$ref: "#/components/schemas/Commit"}}
        next: {type: string}
    ObjectName:
      type: object
      description: With no path, the object that rev itself names.
      additionalProperties: false
      properties:
        rev: {type: string}
        path: {type: string}
    ExcerptRequest:
      type: object
      additionalProperties: false
      properties:
        updates: {type: array, items: {$ref: "#/components/schemas/Update"}, description: "Those of an event. A value that no reference reaches now is passed over."}
        depth: {type: integer, minimum: 0, maximum: 1000000, description: How many older commits to add behind the default branch and each value of the updates.}
        max_refs: {type: integer, minimum: 0, maximum: 1000000, description: "How many other references to add: all the branches if they fit, then all the tags, then all the rest."}
        added_only: {type: boolean, description: "For a pre-receive webhook that has a mirror. The pack has only what the push adds, and the lines 'needs ID' name the commits that it builds on."}
    ExcerptSource:
      type: object
      required: [name, names, head, object_format, first_generation, generation, contents]
      properties:
        name: {type: string}
        names: {type: array, items: {type: string}, description: "The names that lead to it and that the caller may read, oldest first. The first is also the last after a rename back to it. A pre-receive webhook is told all. For a stage, those of its repository."}
        head: {type: string, description: As in a Summary.}
        object_format: {$ref: "#/components/schemas/Format"}
        stored_sum: {type: string, description: A post-receive call with another is of another repository that has had the name.}
        first_generation: {type: integer, format: uint64, x-go-type: uint64, description: An event of an earlier generation is of a repository that was purged.}
        generation: {type: integer, format: uint64, x-go-type: uint64, description: The present one. An event of a later one is of another repository that has had the name.}
        contents: {type: string, description: "Changes when objects may have been destroyed, as by a prune. No copy that was made under another value may be kept."}
        deleted: {type: boolean}
        operator: {type: boolean, description: The caller is an admin of all repositories.}
        token: {type: string, description: "May read this repository and no other, for an hour, or until the caller's token ends."}
    ObjectsRequest:
      type: object
      additionalProperties: false
      required: [objects]
      properties:
        objects: {type: array, minItems: 1, maxItems: 1000, items: {$ref: "#/components/schemas/ObjectName"}}
        max_bytes: {type: integer, minimum: 0, maximum: 8388608, default: 1048576, description: A larger object comes without its content., x-go-type-skip-optional-pointer: false}
    Object:
      type: object
      additionalProperties: false
      required: [type, size]
      properties:
        id: {$ref: "#/components/schemas/ID"}
        type: {type: string, enum: [blob, tree, commit, tag, missing], x-go-type: string}
        size: {$ref: "#/components/schemas/Count"}
        content_base64: {type: string, format: byte, x-go-name: Content, description: "Absent if the object is empty, over max_bytes, or would take the answer past 8 MiB."}
    PushedObject:
      type: object
      additionalProperties: false
      required: [id, type, size]
      properties:
        id: {$ref: "#/components/schemas/ID"}
        type: {type: string, enum: [commit, tag, blob], x-go-type: string}
        size: {$ref: "#/components/schemas/Count"}
        path: {type: string, description: The first path at which a blob was met.}
    PushedObjectPage:
      type: object
      additionalProperties: false
      required: [position, objects]
      properties:
        position: {$ref: "#/components/schemas/Count"}
        objects: {type: array, description: "A commit follows its parents, and is followed by its blobs.", items: {$ref: "#/components/schemas/PushedObject"}}
        next: {type: string}
    Objects:
      type: object
      additionalProperties: false
      required: [position, objects]
      properties:
        position: {$ref: "#/components/schemas/Count"}
        objects: {type: array, items: {$ref: "#/components/schemas/Object"}}
    Change:
      type: object
      description: A file that exists keeps the content and the mode that are not given.
      additionalProperties: false
      required: [path]
      properties:
        path: {type: string}
        content: {type: string, x-go-type-skip-optional-pointer: false}
        content_base64: {type: string, format: byte, x-go-type-skip-optional-pointer: false}
        mode: {type: string, enum: ["100644", "100755", "120000", "160000"], x-go-type: string}
        from: {type: string, description: "A file or folder to move to path."}
        delete: {type: boolean, description: "Remove the file or folder."}
    CommitRequest:
      type: object
      additionalProperties: false
      required: [branch, old, message, changes]
      properties:
        branch: {type: string, description: "A branch, or a reference's full name."}
        old: {allOf: [{$ref: "#/components/schemas/ID"}], x-go-type: "*string", description: "The branch's expected value, and the commit's parent. All zeros, or nothing, makes a new branch."}
        start: {type: string, description: "The revision from which a new branch starts. The default is HEAD, if that exists."}
        orphan: {type: boolean, description: "A new branch starts with no files and no history."}
        message: {type: string}
        author: {allOf: [{$ref: "#/components/schemas/Person"}], x-go-type: "*Person"}
        committer: {allOf: [{$ref: "#/components/schemas/Person"}], x-go-type: "*Person"}
        changes: {type: array, maxItems: 10000, description: They apply in order., items: {$ref: "#/components/schemas/Change"}}
    Committed:
      type: object
      additionalProperties: false
      required: [position, commit]
      properties:
        position: {$ref: "#/components/schemas/Count"}
        commit: {$ref: "#/components/schemas/ID"}
    MergeRequest:
      type: object
      additionalProperties: false
      required: [branch, source]
      properties:
        branch: {type: string, description: "A branch, or a reference's full name."}
        old: {allOf: [{$ref: "#/components/schemas/ID"}], x-go-type: "*string", description: "The branch's expected value. Only a dry run may leave it out."}
        source: {type: string, description: "The revision to bring in. Give its id to merge exactly what was reviewed."}
        method: {type: string, enum: [merge, squash, rebase, fast_forward], x-go-type: string, default: merge}
        message: {type: string}
        author: {allOf: [{$ref: "#/components/schemas/Person"}], x-go-type: "*Person"}
        committer: {allOf: [{$ref: "#/components/schemas/Person"}], x-go-type: "*Person"}
        dry_run: {type: boolean}
    Merged:
      type: object
      additionalProperties: false
      required: [position, old, mergeable, conflicts]
      properties:
        position: {$ref: "#/components/schemas/Count"}
        old: {$ref: "#/components/schemas/ID"}
        source: {type: string, description: "In a dry run, the id that source came to."}
        commit: {allOf: [{$ref: "#/components/schemas/ID"}], x-go-type: string, description: "The branch's value now. A dry run has none."}
        mergeable: {type: boolean, description: "Only a dry run answers 200 with false."}
        up_to_date: {type: boolean, description: "The source brings nothing, so nothing is written."}
        reason: {type: string, description: "Why it is not mergeable."}
        conflicts: {type: array, items: {type: string}}
    Written:
      type: object
      additionalProperties: false
      required: [position]
      properties:
        position: {$ref: "#/components/schemas/Count"}
    Event:
      type: object
      required: [position, op, pusher, time, updates]
      properties:
        position: {$ref: "#/components/schemas/Count"}
        id: {type: string, description: "Names the state that the event led to, in every region, and is a cursor of the repository's feed. Events with one position share it. A gap has none."}
        parent: {type: string, description: "The id of the repository's event before it in the same feed or webhook. If that is not known, the cursor of a state since that event."}
        op: {type: string, enum: [push, update, land, create, delete, undelete, purge, prune, configure, expire, gap, reset, copy, table, rename], x-go-type: string}
        renamed_from: {type: string, description: "In a rename, the name before. A repository's own feed shows it only to an admin."}
        timeline: {type: string, description: "In a reset, the random id of the timeline that it begins."}
        reopened: {type: boolean, description: "In a reset, that a reopening or a handover caused it, rather than a restore."}
        pusher: {type: string}
        issued_by: {$ref: "#/components/schemas/Issuers"}
        on_behalf_of: {type: string, description: The user that the pusher named in Quorate-On-Behalf-Of.}
        time: {$ref: "#/components/schemas/Time"}
        options: {type: array, items: {type: string}, description: "The push options. A repository's own feed shows them only to an admin."}
        restored: {type: boolean, description: "It is a restore's, and brings back writes whose own events are not here."}
        head: {type: string, description: "The new default branch, if the write set one."}
        settings: {allOf: [{$ref: "#/components/schemas/SettingsChange"}], x-go-type: "*SettingsChange"}
        updates: {type: array, items: {$ref: "#/components/schemas/Update"}, description: "For read scope, an update to an id that no reference reaches now is left out, and such an old value is empty."}
    SettingsChange:
      type: object
      description: The settings that a configure event changed, and of the protections only the rules that it changed. Only an admin is shown them.
      additionalProperties: false
      required: [old, new]
      properties:
        old: {$ref: "#/components/schemas/Settings"}
        new: {$ref: "#/components/schemas/Settings"}
    FeedEvent:
      allOf:
        - $ref: "#/components/schemas/Event"
        - type: object
          required: [repository, generation]
          properties:
            repository: {type: string, description: "Its name once the event had happened."}
            stored_name: {type: string, description: "The name that it was first stored under, if that is another. No rename changes it."}
            generation: {$ref: "#/components/schemas/Count"}
    FeedRequest:
      type: object
      additionalProperties: false
      properties:
        cursor: {type: string}
    FeedPage:
      type: object
      additionalProperties: false
      required: [events, cursor, more]
      properties:
        events: {type: array, items: {$ref: "#/components/schemas/FeedEvent"}}
        cursor: {type: string, description: Where the next page starts. Save it once the events are dealt with.}
        more: {type: boolean, description: The next page is ready. This one may be empty even so.}
        incomplete: {type: boolean, description: "A majority of some group is not answering. Its events, even old ones, may come in later pages."}
    Webhooks:
      type: object
      additionalProperties: false
      properties:
        pre_receive: {allOf: [{$ref: "#/components/schemas/Webhook"}], x-go-type: Webhook, x-go-type-skip-optional-pointer: false}
        post_receive: {allOf: [{$ref: "#/components/schemas/Webhook"}], x-go-type: Webhook, x-go-type-skip-optional-pointer: false}
    EventPage:
      type: object
      additionalProperties: false
      required: [generation, position, events, next]
      properties:
        position: {$ref: "#/components/schemas/Count"}
        generation: {$ref: "#/components/schemas/Count"}
        events: {type: array, items: {$ref: "#/components/schemas/Event"}}
        next: {$ref: "#/components/schemas/Count"}
        cursor: {type: string, description: "Where the next page starts. It names the state whose position is next."}
    Grant:
      type: object
      x-go-type: auth.Grant
      required: [repo, scope]
      properties:
        subject: {type: string, description: Who is recorded as the pusher.}
        repo: {type: string, description: "A glob, in which * matches any run of characters."}
        scope: {$ref: "#/components/schemas/Scope"}
        refs: &refPrefixes {type: array, items: {type: string}, description: "With the write scope, the only references that may be written. An entry that ends in / - _ . or * is the start of names. Leave it out to allow all; it may not be empty."}
        also:
          type: array
          description: What is allowed over other globs.
          items: {type: object, additionalProperties: false, required: [repo, scope], properties: {repo: {type: string}, scope: {$ref: "#/components/schemas/Scope"}, refs: *refPrefixes}}
        issued_by: {$ref: "#/components/schemas/Issuers"}
    TokenRequest:
      allOf:
        - $ref: "#/components/schemas/Grant"
        - type: object
          properties:
            ttl: {type: string, default: 24h}
    Token:
      x-go-type: auth.Token
      allOf:
        - $ref: "#/components/schemas/Grant"
        - type: object
          required: [subject, id, expires, key]
          properties:
            id: {type: string}
            expires: {$ref: "#/components/schemas/Time"}
            key: {type: string, description: The id of the key that signed it.}
    IssuedToken:
      x-go-type: auth.Issued
      allOf:
        - $ref: "#/components/schemas/Token"
        - type: object
          required: [token]
          properties:
            token: {type: string, description: What its holder presents. It is given only once.}
    Certificates:
      type: object
      x-go-type: auth.Certificates
      additionalProperties: false
      properties:
        key: {type: string, description: The fingerprint of the key that they certify.}
        authority: {type: string, description: The fingerprint of the authority that signed them.}
        serial: {type: integer, minimum: 0}
        key_id: {type: string}
    RevokeRequest:
      type: object
      additionalProperties: false
      required: [token]
      properties:
        token: {type: string, description: "The token, or its id."}
    CommitKey:
      type: object
      additionalProperties: false
      required: [id, name, email, created, allowed_signer]
      properties:
        id: {type: string}
        name: {type: string, description: The committer of what it signs.}
        email: {type: string}
        created: {$ref: "#/components/schemas/Time"}
        allowed_signer: {type: string, description: The public key as a line of Git's gpg.ssh.allowedSignersFile.}
    CommitKeyList:
      type: object
      additionalProperties: false
      required: [keys]
      properties:
        keys: {type: array, items: {$ref: "#/components/schemas/CommitKey"}}
    CommitKeyRequest:
      type: object
      additionalProperties: false
      description: The committer of what the new key signs. What is left out stays as it is.
      properties:
        name: {type: string}
        email: {type: string}
    KeyList:
      type: object
      additionalProperties: false
      required: [keys]
      properties:
        keys:
          type: array
          items:
            type: object
            x-go-type: auth.KeyInfo
            additionalProperties: false
            required: [id]
            properties:
              id: {type: string}
              created: {$ref: "#/components/schemas/Time"}
    SSHKey:
      x-go-type: auth.SSHKey
      allOf:
        - $ref: "#/components/schemas/Grant"
        - type: object
          required: [subject, public_key]
          properties:
            public_key: {type: string, description: As in id_ed25519.pub.}
            authority: {type: boolean, description: "It signs user certificates, whose first principal is the pusher."}
            fingerprint: {type: string, description: Set by the server.}
    KeyChange:
      type: object
      x-go-type: auth.KeyChange
      description: A grant to an SSH key, with the fields of SSHKey, or a removal, without them. A key may do what all of its unreplaced changes allow.
      required: [id, fingerprint]
      additionalProperties: true
      properties:
        id: {type: string}
        fingerprint: {type: string}
        replaces: {type: array, items: {type: string}, description: The ids of earlier changes of the key.}
    Rights:
      type: object
      x-go-type: auth.Rights
      additionalProperties: false
      properties:
        ssh_key_changes: {type: array, items: {$ref: "#/components/schemas/KeyChange"}}
        ssh_keys: {type: array, nullable: true, items: {$ref: "#/components/schemas/SSHKey"}, description: "What the changes come to. A restore with no changes adds those that the cluster has never had."}
        removed_ssh_keys: {type: array, items: {type: string}, description: Fingerprints. A restore ignores them.}
        ssh_keys_removed_at: {type: object, additionalProperties: {type: integer, format: int64}, description: "Earlier releases gave it. A restore with no changes removes these keys, whatever the times."}
        revoked: {type: array, nullable: true, items: {type: string}, description: "The ids of tokens, the names of SSH certificates, and a row that stands for the tokens that have expired."}
        retired_keys: {type: array, nullable: true, items: {type: string}, description: The ids of signing keys.}
    Access:
      type: object
      additionalProperties: false
      required: [rights]
      properties:
        rights: {$ref: "#/components/schemas/Rights"}
        tenants: {type: array, items: {$ref: "#/components/schemas/SavedTenant"}}
        webhooks: {allOf: [{$ref: "#/components/schemas/Webhooks"}], description: "Absent if they were never set, and so is post_receive if only the other was.", x-go-type: Webhooks, x-go-type-skip-optional-pointer: false}
    SSHKeyPage:
      type: object
      additionalProperties: false
      required: [keys]
      properties:
        keys: {type: array, items: {$ref: "#/components/schemas/SSHKey"}}
        next: {type: string}
    Names: {type: array, nullable: true, items: {type: string}, x-go-type-skip-optional-pointer: true}
    Status:
      type: object
      additionalProperties: false
      required: [healthy, problems, control_up, processes, nodes, groups, settings]
      properties:
        healthy: {type: boolean, description: "There are no problems: every process is up, and no replica is stale or moving."}
        problems: {type: array, items: {$ref: "#/components/schemas/Problem"}}
        control_fault: {type: string, description: "Why control could not be asked, in words that follow its name."}
        control_up: {type: boolean, description: "False if control could not be asked. Then processes lists only control's addresses, and the rest comes from the gateway's saved map."}
        planner: {type: string}
        level: {type: integer, format: uint32, description: "The level of formats and rules that has been finalized."}
        processes: {type: array, items: {$ref: "#/components/schemas/Presence"}}
        nodes: {type: array, items: {$ref: "#/components/schemas/NodeStatus"}}
        removed: {type: array, items: {type: string}, description: The nodes that have been removed.}
        groups: {$ref: "#/components/schemas/Groups"}
        repositories: {allOf: [{$ref: "#/components/schemas/Repositories"}], x-go-type: Repositories, x-go-type-skip-optional-pointer: false, description: Absent while control is down.}
        storage: {allOf: [{$ref: "#/components/schemas/Storage"}], x-go-type: Storage, x-go-type-skip-optional-pointer: false, description: Absent while control is down.}
        busiest: {type: array, items: {$ref: "#/components/schemas/Busy"}, description: "The repositories with the most requests, over all gateways that answered."}
        busiest_tenants: {type: array, items: {$ref: "#/components/schemas/BusyTenant"}, description: The same for tenants.}
        closed: {type: array, items: {$ref: "#/components/schemas/ClosedGroup"}, description: "The first few closed groups."}
        pins: {type: array, items: {$ref: "#/components/schemas/PinStatus"}}
        hot: {type: array, items: {$ref: "#/components/schemas/HotStatus"}, description: "The repositories that control gives room to, because they keep their nodes busy."}
        settings: {$ref: "#/components/schemas/ControlSettings"}
        regions: {type: array, items: {$ref: "#/components/schemas/RegionStatus"}, description: Absent if the cluster has never had another region.}
        keeps_unsent: {type: boolean, description: "The cluster has kept pushes that never reached the primary: see regions/unsent."}
    Repositories:
      type: object
      description: Counts each repository by the worst that is true of it, from the nodes' last reports.
      additionalProperties: false
      required: [total, unavailable, unwritable, short]
      properties:
        total: {type: integer}
        unavailable: {type: integer, description: Those that refuse pushes and reads.}
        unwritable: {type: integer, description: Those that refuse only pushes.}
        short: {type: integer, description: "Those that are served, but have too few copies that are up and can write."}
        uncounted_groups: {type: integer, description: "Groups of which no copy has been reported, as when all were lost. Their repositories are in none of these counts."}
    Storage:
      type: object
      description: The disks of the nodes that are not being drained, from their last reports. A disk that several nodes share counts once.
      additionalProperties: false
      required: [used_bytes, total_bytes, fullest, fullest_percent]
      properties:
        used_bytes: {type: integer, format: uint64}
        total_bytes: {type: integer, format: uint64}
        fullest: {type: string, description: The node with the fullest disk.}
        fullest_percent: {type: integer}
        growth_bytes_per_day: {type: integer, format: int64, x-go-type-skip-optional-pointer: false, description: "Of all replicas, over up to the last seven days. Absent until it is known."}
        full_in_days: {type: number, format: double, x-go-type-skip-optional-pointer: false, description: "When the fleet, or a zone that must hold a copy of everything, is 95% full at that rate. Absent unless the data grows."}
    Busy:
      type: object
      additionalProperties: false
      required: [repo, requests]
      properties:
        repo: {type: string}
        requests: {type: integer, description: It had at least this many requests of Git and the API in this minute and the last.}
    BusyTenant:
      type: object
      additionalProperties: false
      required: [prefix, requests]
      properties:
        prefix: {type: string, description: "A tenant's, or else the first part of its repositories' names."}
        requests: {type: integer}
    StopCheck:
      type: object
      additionalProperties: false
      required: [ok, processes, obstacles]
      properties:
        ok: {type: boolean, x-go-name: OK}
        processes: {type: array, items: {type: string}, description: "The processes that the names stand for. A gateway is known only by its own name."}
        obstacles: {type: array, items: {type: string}, description: Why they should not be stopped now.}
    Finalized:
      type: object
      additionalProperties: false
      required: [level, previous_level]
      properties:
        level: {type: integer, format: uint32}
        previous_level: {type: integer, format: uint32, description: The same as level if there was nothing to finalize.}
    Problem:
      type: object
      additionalProperties: false
      required: [what, do]
      properties:
        what: {type: string}
        do: {type: string}
        runbook: {type: string, description: "The anchor of its section in the manual's runbooks.md."}
    Traffic:
      type: object
      description: What a gateway has been asked in this minute and the last. Only the cluster's own failures count as failed.
      required: [pushes, failed_pushes, fetches, failed_fetches]
      properties:
        pushes: {type: integer}
        failed_pushes: {type: integer}
        fetches: {type: integer}
        failed_fetches: {type: integer}
        failing: {type: array, items: {$ref: "#/components/schemas/Busy"}, description: "The repositories with the most failed requests, of Git and the API."}
        failing_seconds: {type: integer, description: "How long requests have been failing, without a pause of a minute."}
    Process:
      type: object
      required: [name, role]
      properties:
        name: {type: string}
        role: {type: string, description: "Either gateway or control."}
        version: {type: string, description: "The version that it last ran, unless that is from before processes said so."}
        level: {type: integer, format: uint32, description: "The newest level of formats and rules that this version has."}
        address: {type: string}
    Presence:
      allOf:
        - $ref: "#/components/schemas/Process"
        - type: object
          required: [up]
          properties:
            up: {type: boolean, description: It answered just now.}
            busiest: {type: array, items: {$ref: "#/components/schemas/Busy"}, description: A gateway's part of the cluster's busiest.}
            busiest_tenants: {type: array, items: {$ref: "#/components/schemas/BusyTenant"}}
            traffic: {$ref: "#/components/schemas/Traffic", x-omitzero: true}
            fault: {type: string, description: "Why a gateway does not serve as it should, in words that follow its name."}
            hosts: {type: array, items: {type: string}, description: "The name and the IP addresses of a gateway's machine, if it listens on every address."}
            lfs_marks: {type: array, items: {type: string}, x-go-name: LFSMarks, description: "Before the cluster's first upload of Git LFS, the marks of the store that a gateway sees. One that has no store says none."}
            lfs_fault: {type: string, x-go-name: LFSFault, description: "Why a gateway takes no upload of Git LFS, in words that follow its name."}
            unready: {type: string, description: "Why clients should go to another gateway, such as that it is starting, stopping or cut off."}
    NodeStatus:
      type: object
      additionalProperties: false
      required: [name, address, zone, machine, weight, up, groups, homes, repositories, free_bytes, total_bytes, stale]
      properties:
        name: {type: string}
        address: {type: string}
        zone: {type: string}
        machine: {type: string}
        weight: {type: number, format: double}
        up: {type: boolean}
        version: {type: string, description: "The version that it last reported."}
        level: {type: integer, format: uint32, description: "The newest level of formats and rules that this version has."}
        incompatible: {type: boolean, description: "It runs, but as a version that cannot talk to the gateway that was asked. Its state is then unknown."}
        lost_groups: {type: integer, description: "The closed groups that need a disk which it no longer has."}
        refilling_groups: {type: integer, description: "The groups that have yet to take its present disk in place of an earlier one."}
        repaired: {type: integer, description: "How many repairs it has finished since its start."}
        silent_seconds: {type: integer, description: "How long the planner has missed its reports."}
        wrong_disk: {type: boolean, description: "It answers from another disk than the map's."}
        drain: {allOf: [{$ref: "#/components/schemas/Drain"}], x-go-type: Drain, x-go-type-skip-optional-pointer: false}
        groups: {type: integer}
        homes: {type: integer}
        repositories: {$ref: "#/components/schemas/Count"}
        free_bytes: {$ref: "#/components/schemas/Count"}
        total_bytes: {$ref: "#/components/schemas/Count"}
        nearly_full: {type: boolean}
        read_only: {type: boolean}
        stale: {type: integer, description: "How many of its replicas are stale."}
        stale_names: {type: array, items: {type: string}, description: "A few of its stale replicas."}
        unchecked: {type: array, items: {type: string}, description: "A few of the peers that are up, but that it could not compare itself with."}
        slow: {type: string, enum: [slow network, slow disk], x-go-type: string, description: "Set if the gateway finds it slow. Other nodes then coordinate and serve in its place."}
        waiting_groups: {type: integer, description: "The groups in which it does not count yet since its start."}
        awaited: {type: array, items: {type: string}, description: "A few of the peers that are down and that it waits for."}
        leftover_groups: {type: integer, description: "The groups that it still holds though it is no member, as their members have not shown that they hold as much."}
        leftover_names: {type: array, items: {type: string}, description: "A few of those groups' repositories."}
        slow_peers: {type: array, items: {type: string}, description: "A few of the peers that it finds slow."}
        overruled_count: {type: integer, description: "Its copies of pushes that may have been acknowledged, and that the cluster went on without."}
        overruled: {type: array, items: {$ref: "#/components/schemas/AsideCopy"}, description: "A few of those copies."}
    AsideCopy:
      type: object
      additionalProperties: false
      required: [repo, path]
      properties:
        repo: {type: string}
        path: {type: string, description: "A bare repository on the node."}
    Groups:
      type: object
      additionalProperties: false
      required: [total, moving, waiting, short, unavailable, closed, unwritable]
      properties:
        total: {type: integer}
        moving: {type: integer}
        waiting: {type: integer}
        gathering: {type: integer, description: "Groups that move only so that nodes have fewer partners. They count as neither moving nor waiting."}
        short: {type: integer, description: "Groups with fewer sound members than the cluster's replicas."}
        unavailable: {type: integer, description: "Groups with no majority that is up and counts."}
        closed: {type: integer, description: "Groups that have lost their majority for good."}
        unwritable: {type: integer, description: "Groups with a majority up, of which too few can write."}
    ClosedGroup:
      type: object
      additionalProperties: false
      required: [group, survivors, repos]
      properties:
        group: {type: integer, format: uint32, minimum: 0}
        survivors: {$ref: "#/components/schemas/Names"}
        repos: {$ref: "#/components/schemas/Names"}
    HotStatus:
      type: object
      additionalProperties: false
      required: [repo, group, nodes]
      properties:
        repo: {type: string}
        group: {type: integer, format: uint32, minimum: 0}
        nodes: {$ref: "#/components/schemas/Names"}
    PinStatus:
      type: object
      additionalProperties: false
      required: [repo, group, machines]
      properties:
        repo: {type: string}
        group: {type: integer, format: uint32, minimum: 0}
        machines: {$ref: "#/components/schemas/Names"}
    ControlSettings:
      type: object
      additionalProperties: false
      properties:
        groups: {type: integer, format: uint32, minimum: 0, description: "Can only be doubled, which restarts every node."}
        replicas: {type: integer, format: uint32, minimum: 0, x-omitempty: false}
        grace_seconds: {type: integer, format: uint32, minimum: 0, x-omitempty: false}
        moves_per_node: {type: integer, format: uint32, minimum: 0, x-omitempty: false}
        trust_disks: {type: boolean, description: No node's disk is ever put back to an older copy., x-go-type-skip-optional-pointer: false}
    Drain:
      type: object
      additionalProperties: false
      required: [node, groups_left, groups_at_start]
      properties:
        node: {type: string}
        groups_left: {type: integer, description: "Those that it is a member of, or has not yet deleted. The node is safe to stop once none are left and `overruled_count` is absent."}
        overruled_count: {type: integer, description: "Its copies of pushes that the cluster went on without. They do not move, and wait for an operator."}
        groups_at_start: {type: integer}
        seconds_left: {type: integer, description: "Absent until there is progress to judge by."}
        obstacle: {allOf: [{$ref: "#/components/schemas/Problem"}], x-go-type: Problem, x-go-type-skip-optional-pointer: false, description: "Why the drain cannot end as things are: a node that is to take a group is not catching up."}
    DrainList:
      type: object
      additionalProperties: false
      required: [drains]
      properties:
        drains: {type: array, items: {$ref: "#/components/schemas/Drain"}}
    NodesRequest:
      type: object
      additionalProperties: false
      required: [nodes]
      properties:
        nodes: {$ref: "#/components/schemas/Names"}
    RemoveRequest:
      type: object
      additionalProperties: false
      required: [nodes]
      properties:
        nodes: {$ref: "#/components/schemas/Names"}
        wiped: {type: boolean, description: "Their disks have been wiped or destroyed, so an erasure need not name them. It may be said of nodes that were removed earlier."}
    TrustRequest:
      type: object
      additionalProperties: false
      required: [nodes]
      properties:
        nodes: {$ref: "#/components/schemas/Names"}
        accept_loss: {type: boolean, description: "If one of these disks was put back to an older copy, the last acknowledged pushes are lost."}
    PinRequest:
      type: object
      additionalProperties: false
      required: [repo]
      properties:
        repo: {type: string}
        machines: {$ref: "#/components/schemas/Names"}
    ReopenRequest:
      type: object
      additionalProperties: false
      properties:
        lost: {$ref: "#/components/schemas/Names"}
        accept_loss: {type: boolean}
        listing: {type: string, description: "The `listing` of the answer from which the choices were made. With `accept_loss` it must still be the present one, and every unsettled repository needs a choice."}
        apply: {type: array, items: {type: string}, description: "The repositories whose unsettled pushes are to apply."}
        discard: {type: array, items: {type: string}, description: "Those whose unsettled pushes are to be discarded. The survivors keep their objects."}
        others: {type: string, enum: [apply, discard], x-go-type: string, description: "The choice for all other repositories."}
    Unsettled:
      description: Pushes that a survivor has recorded, and that may have been acknowledged or refused. They apply together or not at all.
      type: object
      additionalProperties: false
      required: [repo, pushes]
      properties:
        repo: {type: string}
        pushes: {type: array, items: {$ref: "#/components/schemas/Event"}}
        choice: {type: string, enum: [apply, discard], x-go-type: string}
    Reopening:
      type: object
      additionalProperties: false
      required: [lost, groups, emptied, closed, done]
      properties:
        lost: {$ref: "#/components/schemas/Names"}
        groups: {type: integer}
        returnable: {type: array, items: {type: string}, description: "The nodes that now run on other disks. Until the groups are reopened, their former disks would be members again if they came back intact."}
        emptied: {type: integer, description: "How many of the groups have no survivor."}
        closed: {type: array, items: {$ref: "#/components/schemas/ClosedGroup"}}
        unsettled: {type: array, items: {$ref: "#/components/schemas/Unsettled"}}
        listing: {type: string, description: "Names the unsettled pushes, if there are any."}
        silent: {type: array, items: {type: string}, description: "The survivors that did not list their unsettled pushes. Their groups stay closed."}
        done: {type: boolean}
    Snapshot:
      type: object
      additionalProperties: false
      required: [data]
      properties:
        data: {type: string, format: byte}
    Member:
      type: object
      additionalProperties: false
      required: [name, urls]
      properties:
        name: {type: string}
        urls: {type: array, items: {type: string}, x-go-name: URLs, description: Where the other regions reach it.}
        ca: {type: string, x-go-name: CA, description: "The private authorities that vouch for those URLs, in PEM."}
        prefixes: {type: array, items: {type: string}, description: "If there are any, it holds only the repositories whose names start so."}
        secret_hash: {type: string}
        removed: {type: boolean}
    EnrolRequest:
      type: object
      additionalProperties: false
      required: [follower, primary]
      properties:
        follower: {$ref: "#/components/schemas/Member"}
        primary: {$ref: "#/components/schemas/Member"}
        readdress: {type: boolean, description: "Take the primary's URLs and authority even if it has had a follower before."}
    Enrolment:
      type: object
      additionalProperties: false
      required: [self, secret, term, primary, members]
      properties:
        self: {type: string}
        secret: {type: string}
        term: {$ref: "#/components/schemas/Count"}
        primary: {type: string}
        members: {type: array, items: {$ref: "#/components/schemas/Member"}}
    CopyProgress:
      type: object
      additionalProperties: false
      required: [lag_seconds, pending, comparing]
      properties:
        lag_seconds: {type: number, format: double, description: "The follower has every write that is older than this, unless lag_unknown is set."}
        lag_unknown: {type: boolean, description: It may lack writes of any age.}
        pending: {type: integer, description: The repositories that it knows to be behind.}
        comparing: {type: boolean, description: "It has yet to finish comparing all repositories, as it is new, has a new primary or has missed a part of the feed."}
        error: {type: string}
    RegionStatus:
      type: object
      additionalProperties: false
      required: [name, urls, primary, self]
      properties:
        name: {type: string}
        urls: {type: array, items: {type: string}, x-go-name: URLs, description: Where the other regions reach it.}
        prefixes: {type: array, items: {type: string}, description: "If there are any, it holds only the repositories whose names start so."}
        primary: {type: boolean}
        self: {type: boolean, description: It is the cluster that answers.}
        rival: {type: boolean, description: "It was made the primary too, by a promotion that knew nothing of this cluster's."}
        switching: {type: boolean, description: "It is taking over, and no region serves until it has."}
        removed: {type: boolean, description: "It is the cluster that answers, and the primary no longer counts it as a member."}
        refuses: {type: string, enum: [some, all], x-go-type: string, description: "It is known to refuse clients, for some repositories or for all. With some, the status's counts of repositories leave those out."}
        progress: {allOf: [{$ref: "#/components/schemas/CopyProgress"}], x-go-type: CopyProgress, x-go-type-skip-optional-pointer: false}
    PromoteRequest:
      type: object
      additionalProperties: false
      properties:
        accept_loss: {type: boolean, description: Go on even if the primary cannot be reached.}
        over: {type: string, description: "A region whose promotion knew nothing of this one's. It then follows this one, and keeps its own pushes in unsent forks."}
    Promotion:
      type: object
      additionalProperties: false
      required: [forced]
      properties:
        former: {type: string, description: "The last primary. Absent if this cluster was the primary already."}
        forced: {type: boolean, description: "The last primary took no part, so pushes may be missing."}
        progress: {allOf: [{$ref: "#/components/schemas/CopyProgress"}], x-go-type: CopyProgress, x-go-type-skip-optional-pointer: false}
    Unsent:
      type: object
      additionalProperties: false
      required: [repository, kept_in, events]
      properties:
        repository: {type: string}
        kept_in: {type: string, description: "A read-only fork in this cluster alone, with the references that the repository had here."}
        events: {type: array, items: {$ref: "#/components/schemas/Event"}}
    UnsentList:
      type: object
      additionalProperties: false
      required: [unsent]
      properties:
        unsent: {type: array, items: {$ref: "#/components/schemas/Unsent"}}
