lake:
  target: trino
  outputs:
    trino:
      type: trino
      user: dbt
      host: 127.0.0.1
      port: "{{ env_var('TRINO_PORT', '8080') | int }}"
      database: lake
      schema: marts
      threads: 4
