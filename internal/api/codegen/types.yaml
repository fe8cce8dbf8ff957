package: types
output: internal/api/types/types.gen.go
generate: {models: true}
compatibility:
  schema-merging-behavior: v1 # A schema that extends another embeds its struct.
output-options:
  name-normalizer: ToCamelCaseWithInitialisms
  additional-initialisms: [LFS]
  prefer-skip-optional-pointer: true
  user-templates:
    imports.tmpl: internal/api/codegen/imports.tmpl
    request-bodies.tmpl: internal/api/codegen/none.tmpl
