name: depots
profile: lake

flags:
  send_anonymous_usage_stats: false

models:
  depots:
    # One commit, which keeps the table's history and its grants.
    +on_table_exists: replace
    +persist_docs: {relation: true, columns: true}
