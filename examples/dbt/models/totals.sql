{{ config(materialized="table") }}

select country, count(*) as shipments, sum(kg) as kg from {{ ref("located") }} group by country
