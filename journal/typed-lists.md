# One rule for typed lists

## The problem

Flags split at commas or not at all, and arguments never. Git allows `,` and `;` in a reference, and a zone or a subject may have nearly any character.
So `--ref refs/heads/a,refs/heads/b`, `--hidden 'refs/a/;refs/b/'`, `--pusher 'ada, ci'` and `init db1@east,db2@west` each exited 0 with a value that matched nothing.
In `init --gateways a b`, the second machine became a storage node.

## Options

None was measured, as this is about meaning.

| Option | Outcome |
|---|---|
| Refuse every separator but the comma | Safe, but `"$(cat names)"` fails for no good reason |
| Split at every separator | `--pusher 'Ada Lovelace'` would let anyone named Ada push, and `--ref refs/heads/a,b` would stop working |
| Split at every separator, except where an item of that kind may hold it; `\` keeps one | Chosen. It is `base/list`, which the command line applies to every list by its type |

`--pusher 'ada ci'` cannot be told from one person's name. It is read as one, which allows fewer pushers and never more, and the command says so.
`--hidden` splits at every comma and semicolon although a prefix may hold one, because a misread prefix there shows what was to be hidden.
An empty list is an error, since no list often means every repository or reference.

Refusing every word after `--gateways a` went too far. In `--gateways gw db1@east db2@west`, which release 0.7.0 took, the zone sets the nodes' machines apart, so that is accepted again.
