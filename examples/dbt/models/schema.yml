version: 2

sources:
  - name: raw
    schema: default
    tables:
      - name: shipments

models:
  - name: located
    description: Each shipment, with the country of its depot.
    columns:
      - name: id
        description: The shipment.
        data_tests: [unique, not_null]
      - name: depot
        data_tests:
          - relationships:
              arguments: {to: "ref('depots')", field: depot}
  - name: totals
    description: What each country has shipped.
    columns:
      - name: country
        description: Two letters.
        data_tests: [unique]
  - name: latest
    columns:
      - name: id
        data_tests: [unique]
